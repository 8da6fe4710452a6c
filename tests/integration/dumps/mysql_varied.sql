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
SET @MYSQLDUMP_TEMP_LOG_BIN = @@SESSION.SQL_LOG_BIN;
SET @@SESSION.SQL_LOG_BIN= 0;

--
-- GTID state at the beginning of the backup 
--

SET @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ 'ee8eb2db-0b2a-11f2-bbe3-02fc00000001:1-66';

--
-- Table structure for table `articles`
--

DROP TABLE IF EXISTS `articles`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `articles` (
  `id` int NOT NULL,
  `title` varchar(99) DEFAULT NULL,
  `body` mediumtext,
  PRIMARY KEY (`id`),
  FULLTEXT KEY `words` (`title`,`body`)
) ENGINE=MyISAM DEFAULT CHARSET=utf8mb3 PACK_KEYS=0 CHECKSUM=1 DELAY_KEY_WRITE=1;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `articles`
--

LOCK TABLES `articles` WRITE;
/*!40000 ALTER TABLE `articles` DISABLE KEYS */;
INSERT INTO `articles` VALUES (1,'Custard','Whisk the eggs');
/*!40000 ALTER TABLE `articles` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `checks`
--

DROP TABLE IF EXISTS `checks`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `checks` (
  `id` int NOT NULL,
  `email` varchar(50) DEFAULT NULL,
  `status` varchar(9) DEFAULT NULL,
  `amount` decimal(8,2) DEFAULT NULL,
  `code` varchar(9) DEFAULT NULL,
  `flag` tinyint DEFAULT NULL,
  PRIMARY KEY (`id`),
  CONSTRAINT `checks_chk_1` CHECK (regexp_like(`email`,_utf8mb4'^.+@.+$')),
  CONSTRAINT `checks_chk_2` CHECK ((`status` in (_utf8mb4'new',_utf8mb4'paid'))),
  CONSTRAINT `checks_chk_3` CHECK ((`amount` between 0 and 100)),
  CONSTRAINT `checks_chk_4` CHECK (((not((`code` like _utf8mb4'x%'))) and (char_length(`code`) > 1))),
  CONSTRAINT `checks_chk_5` CHECK ((((0 <> `flag`) is not false) or (0 = `amount`))),
  CONSTRAINT `checks_chk_6` CHECK ((cast(`code` as char charset utf8mb4) <> _utf8mb4'')),
  CONSTRAINT `loose` CHECK ((`amount` < 1)) /*!80016 NOT ENFORCED */
) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `checks`
--

LOCK TABLES `checks` WRITE;
/*!40000 ALTER TABLE `checks` DISABLE KEYS */;
INSERT INTO `checks` VALUES (1,'a@b','new',50.00,'ab',1);
/*!40000 ALTER TABLE `checks` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `documents`
--

DROP TABLE IF EXISTS `documents`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `documents` (
  `id` int NOT NULL,
  `body` json NOT NULL,
  `tags` json DEFAULT (json_array()),
  `title` varchar(50) GENERATED ALWAYS AS (json_unquote(json_extract(`body`,_utf8mb4'$.title'))) VIRTUAL,
  `pages` int GENERATED ALWAYS AS (json_extract(`body`,_utf8mb4'$.pages')) STORED,
  `note` text DEFAULT (_utf8mb4'none'),
  `day` date DEFAULT (curdate()),
  `due` datetime DEFAULT ((now() + interval 1 day)),
  `ref` char(36) DEFAULT (uuid()),
  PRIMARY KEY (`id`),
  KEY `title` (`title`),
  CONSTRAINT `is_object` CHECK ((json_type(`body`) = _utf8mb4'OBJECT'))
) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `documents`
--

LOCK TABLES `documents` WRITE;
/*!40000 ALTER TABLE `documents` DISABLE KEYS */;
INSERT INTO `documents` (`id`, `body`, `tags`, `note`, `day`, `due`, `ref`) VALUES (1,'{\"a\": [1.5, null, true], \"pages\": 3, \"title\": \"CrÃ¨me \\\"brÃ»lÃ©e\\\"\"}','[]','none','2027-01-08','2027-01-09 06:31:34','26356149-0b2d-11f2-bb0a-02fc00000001'),(2,'{}','[]','none','2027-01-08','2027-01-09 06:31:34','263565f9-0b2d-11f2-bb0a-02fc00000001');
/*!40000 ALTER TABLE `documents` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `keyless`
--

DROP TABLE IF EXISTS `keyless`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `keyless` (
  `my_row_id` bigint unsigned NOT NULL AUTO_INCREMENT /*!80023 INVISIBLE */,
  `a` int DEFAULT NULL,
  PRIMARY KEY (`my_row_id`)
) ENGINE=InnoDB AUTO_INCREMENT=3 DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `keyless`
--

LOCK TABLES `keyless` WRITE;
/*!40000 ALTER TABLE `keyless` DISABLE KEYS */;
INSERT INTO `keyless` (`my_row_id`, `a`) VALUES (1,5),(2,6);
/*!40000 ALTER TABLE `keyless` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `numbers`
--

DROP TABLE IF EXISTS `numbers`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `numbers` (
  `a` tinyint(1) DEFAULT NULL,
  `b` smallint(5) unsigned zerofill DEFAULT NULL,
  `c` mediumint DEFAULT NULL,
  `d` double(12,4) DEFAULT NULL,
  `e` float DEFAULT NULL,
  `f` decimal(65,30) DEFAULT NULL,
  `g` bit(1) DEFAULT b'1',
  `h` bit(64) DEFAULT NULL,
  `i` double unsigned DEFAULT NULL,
  `j` year DEFAULT NULL,
  `k` time(3) DEFAULT NULL,
  `l` bigint unsigned NOT NULL AUTO_INCREMENT,
  UNIQUE KEY `l` (`l`)
) ENGINE=InnoDB AUTO_INCREMENT=3 DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `numbers`
--

LOCK TABLES `numbers` WRITE;
/*!40000 ALTER TABLE `numbers` DISABLE KEYS */;
INSERT INTO `numbers` VALUES (1,00007,-8388608,1.5000,3.40282e38,1.000000000000000000000000000001,_binary '\0',_binary 'ÿÿÿÿÿÿÿÿ',1e-300,2155,'-838:59:59.000',1),(0,00000,0,0.0000,1e-30,-1.000000000000000000000000000000,_binary '',_binary '\0\'\\\0\r\n\Z\"',1.7976931348623157e308,1901,'01:02:03.456',2);
/*!40000 ALTER TABLE `numbers` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `select`
--

DROP TABLE IF EXISTS `select`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `select` (
  `from` int DEFAULT NULL,
  `grÃ¶ÃŸe` int DEFAULT NULL,
  `a b` int DEFAULT NULL,
  `rank` int DEFAULT NULL,
  KEY `from` (`from` DESC,`a b`)
) /*!80023 AUTOEXTEND_SIZE=4194304 */ ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci COMPRESSION='zlib';
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `select`
--

LOCK TABLES `select` WRITE;
/*!40000 ALTER TABLE `select` DISABLE KEYS */;
INSERT INTO `select` VALUES (1,2,3,4),(1,2,3,4);
/*!40000 ALTER TABLE `select` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `sessions`
--

DROP TABLE IF EXISTS `sessions`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `sessions` (
  `k` varchar(32) NOT NULL,
  `n` int DEFAULT NULL,
  PRIMARY KEY (`k`),
  KEY `n` (`n`) USING HASH
) ENGINE=MEMORY DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci MAX_ROWS=100;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `sessions`
--

LOCK TABLES `sessions` WRITE;
/*!40000 ALTER TABLE `sessions` DISABLE KEYS */;
/*!40000 ALTER TABLE `sessions` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `strings`
--

DROP TABLE IF EXISTS `strings`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `strings` (
  `id` int NOT NULL,
  `a` char(3) CHARACTER SET utf8mb3 COLLATE utf8mb3_general_ci DEFAULT NULL,
  `b` varchar(9) CHARACTER SET utf8mb3 COLLATE utf8mb3_general_ci DEFAULT NULL,
  `c` tinytext CHARACTER SET latin1 COLLATE latin1_swedish_ci,
  `d` varbinary(9) DEFAULT 0x00FF,
  `e` longblob,
  `f` enum('','a''b','Ã©','a,b') NOT NULL DEFAULT 'Ã©',
  `g` set('x','y') DEFAULT 'x,y',
  `h` varchar(9) CHARACTER SET utf8mb3 COLLATE utf8mb3_unicode_ci DEFAULT NULL,
  `i` binary(2) DEFAULT 'a\0',
  `j` char(0) DEFAULT NULL,
  `k` varchar(20) DEFAULT 'a\\b\n''c',
  PRIMARY KEY (`id`),
  KEY `c` (`c`(3)),
  KEY `e` (`e`(8))
) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci ROW_FORMAT=COMPRESSED KEY_BLOCK_SIZE=8;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `strings`
--

LOCK TABLES `strings` WRITE;
/*!40000 ALTER TABLE `strings` DISABLE KEYS */;
INSERT INTO `strings` VALUES (1,'æ—¥æœ¬','ÃŸ','â‚¬Ã©',_binary '\0ÿ',_binary '\0\'\\\r\n\Zÿ\"\Ã(','Ã©','x,y','\Z\0\r\n',_binary 'a\0',NULL,'a\\b\n\'c');
/*!40000 ALTER TABLE `strings` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `tree`
--

DROP TABLE IF EXISTS `tree`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `tree` (
  `id` int NOT NULL,
  `parent` int DEFAULT NULL,
  `owner` bigint unsigned DEFAULT NULL,
  PRIMARY KEY (`id`),
  KEY `parent` (`parent`),
  KEY `owner` (`owner`),
  CONSTRAINT `tree_ibfk_1` FOREIGN KEY (`parent`) REFERENCES `tree` (`id`) ON DELETE SET NULL ON UPDATE RESTRICT,
  CONSTRAINT `tree_ibfk_2` FOREIGN KEY (`owner`) REFERENCES `users` (`id`) ON UPDATE CASCADE
) /*!50100 TABLESPACE `innodb_system` */ ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci;
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `tree`
--

LOCK TABLES `tree` WRITE;
/*!40000 ALTER TABLE `tree` DISABLE KEYS */;
INSERT INTO `tree` VALUES (1,2,101),(2,NULL,100);
/*!40000 ALTER TABLE `tree` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Table structure for table `users`
--

DROP TABLE IF EXISTS `users`;
/*!40101 SET @saved_cs_client     = @@character_set_client */;
/*!50503 SET character_set_client = utf8mb4 */;
CREATE TABLE `users` (
  `id` bigint unsigned NOT NULL AUTO_INCREMENT,
  `uuid` binary(16) NOT NULL DEFAULT (uuid_to_bin(uuid())),
  `email` varchar(255) CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci NOT NULL,
  `handle` varchar(40) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin DEFAULT NULL,
  `token` char(32) CHARACTER SET ascii COLLATE ascii_bin DEFAULT NULL,
  `code` varchar(9) CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_bin DEFAULT NULL,
  `active` tinyint(1) NOT NULL DEFAULT '1',
  `created` timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3),
  PRIMARY KEY (`id`),
  UNIQUE KEY `email` (`email`),
  KEY `h` (`handle`) USING BTREE COMMENT 'lookup',
  KEY `hidden` (`token`) /*!80000 INVISIBLE */
) ENGINE=InnoDB AUTO_INCREMENT=102 DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci STATS_PERSISTENT=1 STATS_SAMPLE_PAGES=10 ROW_FORMAT=DYNAMIC COMMENT='it''s \\ users';
/*!40101 SET character_set_client = @saved_cs_client */;

--
-- Dumping data for table `users`
--

LOCK TABLES `users` WRITE;
/*!40000 ALTER TABLE `users` DISABLE KEYS */;
INSERT INTO `users` VALUES (100,_binary '&-ù-\ò»\nü\0\0\0','a@x','Ann','t','c',1,'2027-01-08 06:31:34.381'),(101,_binary '&/\Þ\Â-\ò»\nü\0\0\0','Ã©@x','ann',NULL,'ðŸ®',1,'2027-01-08 06:31:34.381');
/*!40000 ALTER TABLE `users` ENABLE KEYS */;
UNLOCK TABLES;

--
-- Temporary view structure for view `v_functions`
--

DROP TABLE IF EXISTS `v_functions`;
/*!50001 DROP VIEW IF EXISTS `v_functions`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_functions` AS SELECT 
 1 AS `a`,
 1 AS `b`,
 1 AS `c`,
 1 AS `d`,
 1 AS `e`,
 1 AS `f`,
 1 AS `g`,
 1 AS `h`,
 1 AS `i`,
 1 AS `j`,
 1 AS `k`,
 1 AS `l`,
 1 AS `m`,
 1 AS `n`,
 1 AS `o`,
 1 AS `p`,
 1 AS `q`,
 1 AS `r`,
 1 AS `s`,
 1 AS `t`,
 1 AS `u`,
 1 AS `v`,
 1 AS `w`,
 1 AS `x`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_join`
--

DROP TABLE IF EXISTS `v_join`;
/*!50001 DROP VIEW IF EXISTS `v_join`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_join` AS SELECT 
 1 AS `id`,
 1 AS `email`,
 1 AS `n`,
 1 AS `ids`,
 1 AS `total`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_json`
--

DROP TABLE IF EXISTS `v_json`;
/*!50001 DROP VIEW IF EXISTS `v_json`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_json` AS SELECT 
 1 AS `a`,
 1 AS `b`,
 1 AS `c`,
 1 AS `d`,
 1 AS `e`,
 1 AS `f`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_nested`
--

DROP TABLE IF EXISTS `v_nested`;
/*!50001 DROP VIEW IF EXISTS `v_nested`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_nested` AS SELECT 
 1 AS `k`,
 1 AS `e`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_recursive`
--

DROP TABLE IF EXISTS `v_recursive`;
/*!50001 DROP VIEW IF EXISTS `v_recursive`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_recursive` AS SELECT 
 1 AS `id`,
 1 AS `depth`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_rollup`
--

DROP TABLE IF EXISTS `v_rollup`;
/*!50001 DROP VIEW IF EXISTS `v_rollup`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_rollup` AS SELECT 
 1 AS `owner`,
 1 AS `n`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_search`
--

DROP TABLE IF EXISTS `v_search`;
/*!50001 DROP VIEW IF EXISTS `v_search`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_search` AS SELECT 
 1 AS `id`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_union`
--

DROP TABLE IF EXISTS `v_union`;
/*!50001 DROP VIEW IF EXISTS `v_union`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_union` AS SELECT 
 1 AS `id`*/;
SET character_set_client = @saved_cs_client;

--
-- Temporary view structure for view `v_window`
--

DROP TABLE IF EXISTS `v_window`;
/*!50001 DROP VIEW IF EXISTS `v_window`*/;
SET @saved_cs_client     = @@character_set_client;
/*!50503 SET character_set_client = utf8mb4 */;
/*!50001 CREATE VIEW `v_window` AS SELECT 
 1 AS `id`,
 1 AS `r`,
 1 AS `s`,
 1 AS `l`*/;
SET character_set_client = @saved_cs_client;

--
-- Dumping events for database 'varied'
--

--
-- Dumping routines for database 'varied'
--

--
-- Final view structure for view `v_functions`
--

/*!50001 DROP VIEW IF EXISTS `v_functions`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_functions` AS select cast(`documents`.`id` as char charset utf8mb4) AS `a`,cast(`documents`.`id` as decimal(5,2)) AS `b`,convert(`documents`.`title` using latin1) AS `c`,date_format(`documents`.`day`,'%Y') AS `d`,(`documents`.`day` + interval 1 month) AS `e`,timestampdiff(DAY,`documents`.`day`,`documents`.`due`) AS `f`,(case when (`documents`.`pages` > 1) then 'many' else 'few' end) AS `g`,ifnull(`documents`.`pages`,-(1)) AS `h`,trim(both 'C' from `documents`.`title`) AS `i`,substr(`documents`.`title`,2,3) AS `j`,regexp_like(`documents`.`title`,'^C') AS `k`,(`documents`.`title` like 'c%') AS `l`,extract(year from `documents`.`day`) AS `m`,(`documents`.`id` % 2) AS `n`,(to_days(`documents`.`due`) - to_days(`documents`.`day`)) AS `o`,json_unquote(json_extract(`documents`.`body`,'$.title')) AS `p`,cast(`documents`.`due` as date) AS `q`,(`documents`.`title` collate utf8mb4_bin) AS `r`,locate('r',`documents`.`title`) AS `s`,(`documents`.`pages` is not null) AS `t`,week(`documents`.`day`,0) AS `u`,cast(`documents`.`title` as char charset binary) AS `v`,cast('-1' as signed) AS `w`,DATE'2020-01-01' AS `x` from `documents` */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_join`
--

/*!50001 DROP VIEW IF EXISTS `v_join`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_join` AS select `u`.`id` AS `id`,`u`.`email` AS `email`,count(`t`.`id`) AS `n`,group_concat(distinct `t`.`id` order by `t`.`id` DESC separator ';') AS `ids`,count(0) AS `total` from (`users` `u` left join `tree` `t` on((`t`.`owner` = `u`.`id`))) group by `u`.`id` having (`n` >= 0) */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_json`
--

/*!50001 DROP VIEW IF EXISTS `v_json`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_json` AS select json_value(`documents`.`body`, '$.pages' returning char(512)) AS `a`,json_value(`documents`.`body`, '$.pages' returning decimal(5, 2)) AS `b`,any_value(`documents`.`id`) AS `c`,bin_to_uuid(uuid_to_bin(`documents`.`ref`)) AS `d`,hex(uuid_to_bin(`documents`.`ref`,1)) AS `e`,bin_to_uuid(uuid_to_bin(`documents`.`ref`),1) AS `f` from `documents` */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_nested`
--

/*!50001 DROP VIEW IF EXISTS `v_nested`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=MERGE */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY INVOKER */
/*!50001 VIEW `v_nested` (`k`,`e`) AS select `v_join`.`id` AS `id`,upper(`v_join`.`email`) AS `UPPER(email)` from `v_join` where (`v_join`.`id` in (select `tree`.`owner` from `tree`) and exists(select 1 from `checks`) and (not exists(select 1 from `sessions`)) and `v_join`.`id` in (select `tree`.`id` from `tree`) is false) */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_recursive`
--

/*!50001 DROP VIEW IF EXISTS `v_recursive`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_recursive` AS with recursive `r` (`id`,`depth`) as (select `tree`.`id` AS `id`,0 AS `0` from `tree` where (`tree`.`parent` is null) union all select `t`.`id` AS `id`,(`r`.`depth` + 1) AS `depth + 1` from (`tree` `t` join `r` on((`t`.`parent` = `r`.`id`)))) select `r`.`id` AS `id`,`r`.`depth` AS `depth` from `r` */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_rollup`
--

/*!50001 DROP VIEW IF EXISTS `v_rollup`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_rollup` AS select `tree`.`owner` AS `owner`,count(0) AS `n` from `tree` group by `tree`.`owner` with rollup */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_search`
--

/*!50001 DROP VIEW IF EXISTS `v_search`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_search` AS select `articles`.`id` AS `id` from `articles` where (match `articles`.`title`,`articles`.`body` against ('+custard' in boolean mode)) */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_union`
--

/*!50001 DROP VIEW IF EXISTS `v_union`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_union` AS (select `tree`.`id` AS `id` from `tree` order by `tree`.`id` limit 1) union select `select`.`rank` AS `rank` from (`select` join (select 1 AS `from`) `d` on((`select`.`from` = `d`.`from`))) order by `id` */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;

--
-- Final view structure for view `v_window`
--

/*!50001 DROP VIEW IF EXISTS `v_window`*/;
/*!50001 SET @saved_cs_client          = @@character_set_client */;
/*!50001 SET @saved_cs_results         = @@character_set_results */;
/*!50001 SET @saved_col_connection     = @@collation_connection */;
/*!50001 SET character_set_client      = utf8mb4 */;
/*!50001 SET character_set_results     = utf8mb4 */;
/*!50001 SET collation_connection      = utf8mb4_0900_ai_ci */;
/*!50001 CREATE ALGORITHM=UNDEFINED */
/*!50013 DEFINER=`root`@`localhost` SQL SECURITY DEFINER */
/*!50001 VIEW `v_window` AS select `tree`.`id` AS `id`,row_number() OVER (PARTITION BY `tree`.`owner` ORDER BY `tree`.`id` desc )  AS `r`,sum(`tree`.`id`) OVER `w` AS `s`,lag(`tree`.`id`,1,0) OVER (ORDER BY `tree`.`id` )  AS `l` from `tree` window `w` AS (ORDER BY `tree`.`id` ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW)  */;
/*!50001 SET character_set_client      = @saved_cs_client */;
/*!50001 SET character_set_results     = @saved_cs_results */;
/*!50001 SET collation_connection      = @saved_col_connection */;
SET @@SESSION.SQL_LOG_BIN = @MYSQLDUMP_TEMP_LOG_BIN;
/*!40103 SET TIME_ZONE=@OLD_TIME_ZONE */;

/*!40101 SET SQL_MODE=@OLD_SQL_MODE */;
/*!40014 SET FOREIGN_KEY_CHECKS=@OLD_FOREIGN_KEY_CHECKS */;
/*!40014 SET UNIQUE_CHECKS=@OLD_UNIQUE_CHECKS */;
/*!40101 SET CHARACTER_SET_CLIENT=@OLD_CHARACTER_SET_CLIENT */;
/*!40101 SET CHARACTER_SET_RESULTS=@OLD_CHARACTER_SET_RESULTS */;
/*!40101 SET COLLATION_CONNECTION=@OLD_COLLATION_CONNECTION */;
/*!40111 SET SQL_NOTES=@OLD_SQL_NOTES */;

-- Dump completed on 2027-01-08  6:33:31
