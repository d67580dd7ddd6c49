import java.math.BigDecimal;
import java.sql.*;

class Client {
  public static void main(String[] args) throws SQLException {
    try (Connection conn = DriverManager.getConnection(args[0], "tidemark", "")) {
      DatabaseMetaData catalog = conn.getMetaData();
      for (ResultSet r = catalog.getTables(null, null, "%", new String[] {"TABLE"}); r.next(); ) {
        System.out.println(r.getString("TABLE_SCHEM") + "." + r.getString("TABLE_NAME") + " " + r.getString("TABLE_TYPE"));
      }
      for (ResultSet r = catalog.getColumns(null, "public", "events", "%"); r.next(); ) {
        System.out.println(r.getString("COLUMN_NAME") + " " + r.getString("TYPE_NAME") + " " + r.getInt("COLUMN_SIZE"));
      }

      // From the fifth run on, the driver names the statement and asks for binary results.
      PreparedStatement totals = conn.prepareStatement(
          "SELECT count(*), max(id), sum(price), max(ts) FROM events WHERE ts >= ? AND tenant = ? AND id >= ? AND price < ?");
      for (int run = 0; run < 7; run++) {
        totals.setTimestamp(1, Timestamp.valueOf("2024-03-02 00:00:00"));
        totals.setString(2, "acme");
        totals.setLong(3, 9007199254740993L);
        totals.setBigDecimal(4, new BigDecimal("0.251"));
        ResultSet r = totals.executeQuery();
        r.next();
        System.out.println(r.getLong(1) + " " + r.getLong(2) + " " + r.getBigDecimal(3) + " " + r.getTimestamp(4));
      }

      conn.setAutoCommit(false);
      Statement paged = conn.createStatement();
      paged.setFetchSize(7);
      int rows = 0;
      for (ResultSet r = paged.executeQuery("SELECT * FROM events"); r.next(); ) {
        rows++;
      }
      conn.commit();
      System.out.println(rows + " rows");
      conn.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      ResultSet counted = paged.executeQuery("SELECT count(*) FROM events");
      counted.next();
      System.out.println(counted.getLong(1) + " " + (conn.getTransactionIsolation() == Connection.TRANSACTION_SERIALIZABLE));
    }
  }
}
