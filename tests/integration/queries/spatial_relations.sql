SET @area = ST_GeomFromText('POLYGON((0 0,4 0,4 4,0 4,0 0),(1 1,2 1,2 2,1 2,1 1))', 4326), @line = ST_GeomFromText('LINESTRING(0 0,3 4,3 9)'), @hole = POINT(1.5, 1.5);
SELECT ST_Contains(@area, @hole), ST_Contains(@area, POINT(3, 3)), ST_Contains(@area, POINT(0, 0)), ST_Within(POINT(3, 3), @area), ST_Contains(@area, NULL);
SELECT ST_Intersects(@area, @line), ST_Disjoint(@area, @hole), ST_Equals(@area, ST_Envelope(@area)), ST_Touches(@area, POINT(1, 1)), ST_Crosses(@line, @area);
SELECT ST_Area(@area), ST_Area(@line), ST_Length(@line), ST_Distance(@area, @hole), ST_Dimension(@line), ST_IsClosed(@line), ST_IsSimple(@line), ST_IsEmpty(@area);
SELECT ROUND(ST_X(ST_Centroid(@area)), 6), ST_Area(ST_ConvexHull(@line)), ST_Contains(ST_Buffer(@hole, 1), POINT(2, 2)), ST_Area(ST_Union(@area, ST_Envelope(@line))), ST_Area(ST_Intersection(@area, ST_Envelope(@line))), ST_Area(ST_Difference(@area, ST_Envelope(@line)));
