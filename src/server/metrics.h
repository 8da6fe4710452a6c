#pragma once

#include <string>
#include <vector>

#include "archive/archiver.h"
#include "base/resources/resource_governor.h"
#include "cluster/directory/checked_directory.h"
#include "cluster/status.h"
#include "mysql/statistics.h"
#include "server/certificate_expiry.h"
#include "server/health.h"
#include "txn/store.h"

// Prometheus text. Labels come from fixed sets, so the number of series does not grow with the
// number of accounts or peers.
namespace tenantdb::server {

std::string format_process_metrics(bool is_ready);
std::string format_certificate_metrics(const CertificateExpiries& expiries);
std::string format_isolation_metrics(const ResourceStatistics& statistics);
std::string format_sql_metrics(const mysql::ServerStatistics& statistics);
std::string format_directory_metrics(const cluster::DirectoryHealth& health, bool is_available,
                                     std::size_t unavailable_member_count,
                                     std::size_t unexplained_copy_count);
std::string format_archive_metrics(const archive::ArchiveStatus& status);
std::string format_storage_metrics(const txn::StoreStatistics& statistics);
std::string format_cluster_metrics(const CopySummary& copies,
                                   const std::vector<cluster::MoveStatus>& moves,
                                   const cluster::NodeStatistics& statistics);

}  // namespace tenantdb::server
