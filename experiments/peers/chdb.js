// Answers SQL over HTTP as a ClickHouse server would, from ClickHouse as a library.
const [, library, folder, port, ...setup] = process.argv;
const session = new (require(library).Session)(folder);
for (const sql of setup) session.query(sql);

const server = require("http").createServer(async (request, reply) => {
  let sql = "";
  for await (const piece of request) sql += piece;
  const [statement, format] = sql.split(" FORMAT ");
  try {
    reply.end(sql && (await session.queryAsync(statement, { format })).bytes());
  } catch (error) {
    reply.writeHead(500).end(String(error));
  }
});
server.listen(port, "127.0.0.1");
