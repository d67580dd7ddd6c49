-- DuckDB makes the manual's sample data from this, in this folder: two days of made-up page views.
CREATE TABLE events AS
SELECT TIMESTAMP '2024-03-07' + to_hours(n) AS ts, if(n % 4 = 0, 'acme', 'zeta') AS tenant,
       if(n % 3 = 0, '/b', '/a') AS page, n % 10 AS visitor, 10 + n AS ms
FROM range(48) r(n);
COPY (FROM events WHERE ts < '2024-03-08') TO 'events/2024-03-07.parquet';
COPY (FROM events WHERE ts >= '2024-03-08') TO 'events/2024-03-08.parquet';
