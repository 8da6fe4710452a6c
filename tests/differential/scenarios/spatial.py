"""Spatial columns, and the functions that construct and take apart their values."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="spatial",
    choices={
        "id": range(1, 6),
        "index": range(0, 4),
        "number": (0, 1, 2, -3, "0.1", "52.520008", "-1e-7", "8.9e1"),
        "pair": ("{number} {number}",),
        "line": ("({pair},{pair})", "({pair}, {pair} ,{pair})", "({pair})"),
        "ring": ("(0 0,{pair},{pair},0 0)", "(1 2,{pair},{pair},{pair},1 2)", "{line}"),
        "member": ("POINT({pair})", "point ( {pair} )", "LINESTRING{line}", "POLYGON({ring})",
                   "Polygon({ring},{ring})", "MULTIPOINT{line}", "MULTILINESTRING({line},{ring})",
                   "MULTIPOLYGON(({ring}),({ring},{ring}))"),
        "text": ("{member}", "{member}", "{member}", "GEOMETRYCOLLECTION({member},{member})",
                 "GEOMETRYCOLLECTION EMPTY", "POINT({number})", "CIRCLE({pair})"),
        "point": ("POINT({number}, {number})", "ST_PointFromText('POINT({pair})', 4326)"),
        "value": ("ST_GeomFromText('{text}')", "GeomFromText('{text}', {id})", "{point}",
                  "ST_GeomFromWKB(ST_AsWKB({value}), {id})", "LINESTRING({point}, {point})",
                  "POLYGON(LINESTRING(POINT(0, 0), {point}, {point}, POINT(0, {index})))",
                  "MULTIPOINT({point}, {point})", "GEOMETRYCOLLECTION({point}, {point})",
                  "MULTILINESTRING(LineFromText('LINESTRING{line}'))"),
        "operand": ("location", "shape", "shape", "{value}"),
        "accessor": ("HEX", "ST_AsText", "ST_AsBinary", "ST_SRID", "ST_GeometryType", "ST_X", "Y",
                     "ST_NumPoints", "ST_NumInteriorRings", "ST_NumGeometries"),
        "component": ("ST_StartPoint({operand})", "ST_EndPoint({operand})",
                      "ST_ExteriorRing({operand})", "ST_PointN({operand}, {index})",
                      "ST_InteriorRingN({operand}, {index})", "ST_GeometryN({operand}, {index})",
                      "ST_Envelope({operand})", "COALESCE(shape, location)"),
        "relation": ("MBRContains", "MBRWithin", "MBRIntersects"),
        "engine": ("InnoDB", "MyISAM"),
    },
    setup="CREATE TABLE sites (id INT PRIMARY KEY, location POINT NOT NULL DEFAULT POINT(0, 0), "
          "shape GEOMETRY, SPATIAL KEY (location)) ENGINE {engine}; "
          "INSERT INTO sites VALUES (1, {point}, {value}), (2, {point}, {value})",
    queries=(
        "SELECT id, {accessor}({operand}) FROM sites",
        "SELECT id, {accessor}({operand}), {operand} FROM sites",
        "SELECT id, {accessor}({component}), {component} FROM sites",
        "SELECT id, {relation}({operand}, {operand}) FROM sites",
        "SELECT id FROM sites WHERE location = {point}",
        "SELECT ST_Distance(location, {point}), ST_Distance_Sphere(location, {point}) FROM sites",
        "SET @shape = {value}; SELECT {accessor}(@shape)",
    ),
    writes=(
        "REPLACE INTO sites VALUES ({id}, {point}, {value})",
        "REPLACE INTO sites (id, shape) VALUES ({id}, UNHEX(HEX({value})))",
        "UPDATE sites SET location = shape WHERE id = {id} AND shape IS NOT NULL",
        "UPDATE sites SET shape = LEFT(location, 20) WHERE id = {id}",
    ),
    checks=("SELECT * FROM sites",),
)
