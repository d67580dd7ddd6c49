const { Client } = require("pg");

async function main() {
  const client = new Client({ connectionString: process.argv[2] });
  client.on("notice", (notice) => console.log(notice.message));
  await client.connect();
  const { rows } = await client.query(
    `SELECT count(*) AS n, max(id) AS id, sum(price) AS price, max(ts) AS ts FROM events
     WHERE ts >= $1 AND tenant = ANY($2) AND price < $3`,
    [new Date(2024, 2, 2), ["acme"], 0.251],
  );
  console.log(JSON.stringify(rows));
  await client.query("SELECT * FROM nothing").catch((error) => console.log(error.code));
  await client.end();
}

main();
