"""Foreign keys and full-text searches under each declared engine.

Each write changes one row or cannot fail, because MariaDB's MyISAM keeps the rows before an error.
"""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="engines",
    choices={
        "id": range(1, 7),
        "engine": ("InnoDB", "MyISAM"),
        "searched": ("pages", "pages", "notes"),
        "action": ("CASCADE", "SET NULL", "RESTRICT"),
        "word": ("the", "cat", "about", "garden", "gardens", "river", "Stone", "would",
                 "o''clock"),
        "text": ("'{word} {word} {word}'", "'{word}, {word}'"),
        "term": ("{word}", "+{word}", "+{word}", "-{word}", "gard*"),
        # InnoDB ignores an optional prefix that follows a phrase.
        "last_term": ("{term}", "{term}", '"{word} {word}"', '+"{word} {word}"'),
    },
    setup="CREATE TABLE authors (id INT PRIMARY KEY) ENGINE {=engine}; "
          "CREATE TABLE books (id INT PRIMARY KEY, author INT, KEY (author), "
          "FOREIGN KEY (author) REFERENCES authors (id) ON DELETE {action} ON UPDATE {action}) "
          "ENGINE {=engine}; "
          "CREATE TABLE pages (id INT PRIMARY KEY, body TEXT, FULLTEXT (body)) ENGINE {engine}; "
          "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, FULLTEXT (body), "
          "FOREIGN KEY (id) REFERENCES authors (id)) ENGINE Aria; "
          "INSERT INTO authors VALUES (1), (2), (3); INSERT INTO books VALUES (1, 1), (2, 2); "
          "INSERT INTO pages VALUES (1, {text}), (2, {text}), (3, {text}), (4, {text}); "
          "INSERT INTO notes SELECT * FROM pages",
    queries=(
        "SELECT id FROM {searched} WHERE MATCH (body) "
        "AGAINST ('{term} {last_term}' IN BOOLEAN MODE)",
        "SELECT id FROM {searched} WHERE MATCH (body) AGAINST ({text})",
        "SHOW CREATE TABLE books; SELECT table_name, engine FROM information_schema.tables "
        "WHERE table_schema = DATABASE() AND table_name IN ('books', 'pages')",
    ),
    writes=(
        "INSERT INTO authors VALUES ({id})", "DELETE FROM authors WHERE id = {id}",
        "UPDATE authors SET id = {id} WHERE id = {id}", "REPLACE INTO books VALUES ({id}, {id})",
        "REPLACE INTO {searched} VALUES ({id}, {text})", "ALTER TABLE pages ENGINE {engine}",
        "ALTER TABLE books ENGINE {engine}",
    ),
    checks=("SELECT * FROM authors", "SELECT * FROM books", "SELECT * FROM pages"),
)
