-- MySQL dump 10.13  Distrib 9.6.0, for Linux (x86_64)
--
-- Host: localhost    Database: varied
-- ------------------------------------------------------
-- Server version	9.6.0

/*!40101 SET @OLD_CHARACTER_SET_CLIENT=@@CHARACTER_SET_CLIENT */;
/*!40101 SET @OLD_CHARACTER_SET_RESULTS=@@CHARACTER_SET_RESULTS */;
/*!40101 SET @OLD_COLLATION_CONNECTION=@@COLLATION_CONNECTION */;
/*!50503 SET NAMES utf8mb4 */;
/*!40103 SET @OLD_TIME_ZONE=@@TIME_ZONE */;
/*!40103 SET TIME_ZONE='+00:00' */;
/*!40014 SET @OLD_UNIQUE_CHECKS=@@UNIQUE_CHECKS, UNIQUE_CHECKS=0 */;
/*!40014 SET @OLD_FOREIGN_KEY_CHECKS=@@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS=0 */;
/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO' */;
/*!40111 SET @OLD_SQL_NOTES=@@SQL_NOTES, SQL_NOTES=0 */;

--
-- Table structure for table `labels`
--

DROP TABLE IF EXISTS `labels`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `labels` (
  `id` int NOT NULL,
  `exact` varchar(40) CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_as_cs DEFAULT NULL,
  `accented` varchar(40) CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_as_ci DEFAULT NULL,
  `spanish` varchar(40) CHARACTER SET utf8mb4 COLLATE utf8mb4_es_0900_ai_ci DEFAULT NULL,
  `czech` varchar(40) CHARACTER SET utf8mb4 COLLATE utf8mb4_cs_0900_as_cs DEFAULT NULL,
  `turkish` varchar(40) CHARACTER SET utf8mb4 COLLATE utf8mb4_turkish_ci DEFAULT NULL,
  `polish` varchar(40) CHARACTER SET utf8mb3 COLLATE utf8mb3_polish_ci DEFAULT NULL,
  PRIMARY KEY (`id`),
  UNIQUE KEY `exact` (`exact`)
) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_unicode_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `labels`
--

LOCK TABLES `labels` WRITE;
/*!40000 ALTER TABLE `labels` DISABLE KEYS */;
INSERT INTO `labels` VALUES (1,'nino','nino','nino','nino','nino','nino'),(2,'niño','niño','niño','niño','niño','niño'),(3,'Niño','Niño','Niño','Niño','Niño','Niño'),(4,'nino ','nino ','nino ','nino ','nino ','nino '),(5,'chata','chata','chata','chata','chata','chata'),(6,'hora','hora','hora','hora','hora','hora'),(7,'čaj','čaj','čaj','čaj','čaj','čaj'),(8,'ılık','ılık','ılık','ılık','ılık','ılık'),(9,'Ilik','Ilik','Ilik','Ilik','Ilik','Ilik'),(10,'łza','łza','łza','łza','łza','łza'),(11,'lzy','lzy','lzy','lzy','lzy','lzy');
/*!40000 ALTER TABLE `labels` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `members`
--

DROP TABLE IF EXISTS `members`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `members` (
  `id` int NOT NULL AUTO_INCREMENT,
  `email` varchar(80) COLLATE utf8mb4_unicode_ci NOT NULL,
  `joined` datetime DEFAULT NULL,
  `price` decimal(6,2) DEFAULT NULL,
  `quantity` int DEFAULT NULL,
  `profile` json DEFAULT NULL,
  `settings` json DEFAULT (cast(_utf8mb4'{"theme":"dark","a":1.50}' as json)),
  PRIMARY KEY (`id`),
  UNIQUE KEY `unique_email` ((lower(`email`))),
  KEY `joined_day` ((cast(`joined` as date)) DESC,`quantity`),
  KEY `total` (((`price` * `quantity`))),
  KEY `city` (((cast(json_unquote(json_extract(`profile`,_utf8mb4'$.city')) as char(30) charset utf8mb4) collate utf8mb4_bin)))
) ENGINE=InnoDB AUTO_INCREMENT=3 DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_unicode_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `members`
--

LOCK TABLES `members` WRITE;
/*!40000 ALTER TABLE `members` DISABLE KEYS */;
INSERT INTO `members` VALUES (1,'A@x','2024-01-02 03:04:05',1.25,3,'{\"city\": \"Köln\"}','{\"a\": 1.5, \"theme\": \"dark\"}'),(2,'b@x',NULL,NULL,NULL,NULL,'{\"a\": 1.5, \"theme\": \"dark\"}');
/*!40000 ALTER TABLE `members` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Temporary view structure for view `v_json_casts`
--

DROP TABLE IF EXISTS `v_json_casts`;
/*!50001 DROP VIEW IF EXISTS `v_json_casts`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_json_casts` AS SELECT 
 1 AS `a`,
 1 AS `b`,
 1 AS `c`,
 1 AS `d`,
 1 AS `e`,
 1 AS `f`,
 1 AS `g`,
 1 AS `h`,
 1 AS `i`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_label_ranks`
--

DROP TABLE IF EXISTS `v_label_ranks`;
/*!50001 DROP VIEW IF EXISTS `v_label_ranks`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_label_ranks` AS SELECT 
 1 AS `id`,
 1 AS `a`,
 1 AS `b`,
 1 AS `c`,
 1 AS `d`,
 1 AS `e`,
 1 AS `f`,
 1 AS `g`,
 1 AS `h`*/;
SET character_set_client = @saved_cs_client;

--
-- Final view structure for view `v_json_casts`
--

/*!50001 DROP VIEW IF EXISTS `v_json_casts`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_unicode_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_json_casts` AS select cast('{"bb":[1,2.50,1e2],"c":"\\u00e9","c2":{},"bb":null}' as json) AS `a`,cast(`members`.`quantity` as json) AS `b`,cast(`members`.`price` as json) AS `c`,cast(`members`.`joined` as json) AS `d`,cast((`members`.`quantity` > 1) as json) AS `e`,json_object('p',cast('[1,2]' as json)) AS `f`,json_contains(cast('[1,3]' as json),cast(`members`.`quantity` as json)) AS `g`,json_type(cast('true' as json)) AS `h`,cast('[1,2.50,1e2]' as json) AS `i` from `members` */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_label_ranks`
--

/*!50001 DROP VIEW IF EXISTS `v_label_ranks`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_unicode_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_label_ranks` AS select `labels`.`id` AS `id`,rank() OVER (ORDER BY `labels`.`exact` )  AS `a`,rank() OVER (ORDER BY `labels`.`accented` )  AS `b`,rank() OVER (ORDER BY `labels`.`spanish` )  AS `c`,rank() OVER (ORDER BY `labels`.`czech` )  AS `d`,rank() OVER (ORDER BY `labels`.`turkish` )  AS `e`,rank() OVER (ORDER BY `labels`.`polish` )  AS `f`,(`labels`.`exact` like 'n%') AS `g`,upper(`labels`.`turkish`) AS `h` from `labels` */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;
/*!40103 SET TIME_ZONE=@OLD_TIME_ZONE */;

/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;
/*!40014 SET FOREIGN_KEY_CHECKS=@OLD_FOREIGN_KEY_CHECKS */;
/*!40014 SET UNIQUE_CHECKS=@OLD_UNIQUE_CHECKS */;
/*!40101 SET CHARACTER_SET_CLIENT=@OLD_CHARACTER_SET_CLIENT */;
/*!40101 SET CHARACTER_SET_RESULTS=@OLD_CHARACTER_SET_RESULTS */;
/*!40101 SET COLLATION_CONNECTION=@OLD_COLLATION_CONNECTION */;
/*!40111 SET SQL_NOTES=@OLD_SQL_NOTES */;

-- Dump completed on 2027-01-08  9:56:15
