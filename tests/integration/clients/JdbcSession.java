import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;

/** Takes PORT USER PASSWORD DATABASE. See test_drivers.py for the "move" lines. */
public class JdbcSession {
  public static void main(String[] arguments) throws Exception {
    for (boolean isServerSide : new boolean[] {false, true}) {
      String url = "jdbc:mariadb://127.0.0.1:%s/%s?useServerPrepStmts=%b"
          .formatted(arguments[0], arguments[3], isServerSide);
      try (Connection connection = DriverManager.getConnection(url, arguments[1], arguments[2])) {
        runSession(connection);
      }
    }
  }

  static void runSession(Connection connection) throws Exception {
    Statement statement = connection.createStatement();
    statement.execute("DROP TABLE IF EXISTS items");
    statement.execute("CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), "
        + "price DECIMAL(8,2), added DATETIME(6), day DATE, opens TIME, big BIGINT)");
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    connection.setAutoCommit(false);

    List<Object> item = List.of("cr\u00e8me \ud83c\udf6e", new BigDecimal("12.50"),
        Timestamp.valueOf("2024-02-29 13:14:15.000678"), Date.valueOf("2024-02-29"),
        Time.valueOf("08:30:00"), Long.MIN_VALUE);
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO items VALUES (NULL, ?, ?, ?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
    for (int index = 0; index < item.size(); ++index) {
      insert.setObject(index + 1, item.get(index));
    }
    insert.executeUpdate();
    System.out.println("move");
    System.in.read();
    // The driver pipelines a batch: it sends every command before it reads a reply.
    for (int count = 0; count < 200; ++count) {
      insert.addBatch();
    }
    expectEqual(200, insert.executeBatch().length);
    expectEqual("2", readColumn(insert.getGeneratedKeys(), "insert_id").get(0));
    connection.commit();

    expectEqual(Connection.TRANSACTION_READ_COMMITTED, connection.getTransactionIsolation());
    PreparedStatement select = connection.prepareStatement("SELECT * FROM items WHERE id = ?");
    select.setInt(1, 201);
    ResultSet row = select.executeQuery();
    expectEqual(true, row.next());
    for (int index = 0; index < item.size(); ++index) {
      expectEqual(item.get(index), row.getObject(index + 2));
    }
    expectEqual(true, row.getMetaData().isAutoIncrement(1));

    String catalog = connection.getCatalog();
    var metadata = connection.getMetaData();
    expectEqual(List.of("items"),
        readColumn(metadata.getTables(catalog, null, "%", null), "TABLE_NAME"));
    expectEqual(List.of("INT", "VARCHAR", "DECIMAL", "DATETIME", "DATE", "TIME", "BIGINT"),
        readColumn(metadata.getColumns(catalog, null, "items", "%"), "TYPE_NAME"));
    expectEqual(List.of("id"),
        readColumn(metadata.getPrimaryKeys(catalog, null, "items"), "COLUMN_NAME"));
    expectEqual(true, connection.isValid(60));
    checkCalls(connection);
  }

  static void checkCalls(Connection connection) throws Exception {
    connection.createStatement().execute(
        "CREATE OR REPLACE PROCEDURE add_number(number INT, INOUT total INT, OUT name TEXT)"
        + " BEGIN SELECT number; SET total = total + number, name = 'sum'; END");
    var call = connection.prepareCall("{call add_number(?, ?, ?)}");
    call.setInt("number", 2);
    call.setInt(2, 40);
    call.registerOutParameter(2, Types.INTEGER);
    call.registerOutParameter(3, Types.VARCHAR);
    expectEqual(List.of("2"), readColumn(call.executeQuery(), "number"));
    expectEqual(List.of(42, "sum"), List.of(call.getInt(2), call.getString(3)));

    connection.createStatement().execute(
        "CREATE OR REPLACE FUNCTION negate(number INT) RETURNS INT RETURN -number");
    call = connection.prepareCall("{? = call negate(?)}");
    call.setInt(2, 7);
    call.execute();
    expectEqual(-7, call.getInt(1));
  }

  static List<String> readColumn(ResultSet rows, String name) throws Exception {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  static void expectEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected=" + expected + " actual=" + actual);
    }
  }
}
