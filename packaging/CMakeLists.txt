# The rules of `cmake --install`, and the Debian package that `make package` builds from them.
include(GNUInstallDirs)

set(configuration ${CMAKE_CURRENT_BINARY_DIR}/tenantdb.toml)
set(completion ${CMAKE_CURRENT_BINARY_DIR}/tenantdb.bash)
# The binary prints both files, so they cannot disagree with it. Earlier ones may belong to root.
install(CODE "
  file(REMOVE \"${configuration}\" \"${completion}\")
  execute_process(COMMAND \"$<TARGET_FILE:tenantdb>\" default-config
    OUTPUT_FILE \"${configuration}\" COMMAND_ERROR_IS_FATAL ANY)
  execute_process(COMMAND \"$<TARGET_FILE:tenantdb>\" completion
    OUTPUT_FILE \"${completion}\" COMMAND_ERROR_IS_FATAL ANY)")

install(TARGETS tenantdb)
install(FILES ${configuration} alerts.yml etcd.env DESTINATION ${CMAKE_INSTALL_DATADIR}/tenantdb)
install(PROGRAMS restrict-etcd DESTINATION ${CMAKE_INSTALL_DATADIR}/tenantdb)
install(FILES ${completion} RENAME tenantdb
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(CODE "
  include(\"${CMAKE_CURRENT_SOURCE_DIR}/install_docs.cmake\")
  install_docs(\"${PROJECT_SOURCE_DIR}\" \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\"
    \"${CMAKE_CURRENT_BINARY_DIR}\")")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/dist)
set(CPACK_PACKAGE_CONTACT "The tenantdb developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "multi-tenant MySQL-compatible database server")
set(CPACK_PACKAGE_DESCRIPTION
  "tenantdb hosts thousands of small databases on each server, keeps a\n"
  "synchronous standby of each account, and moves accounts between servers\n"
  "while their clients stay connected.")
string(JOIN "" CPACK_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The units' ExecReload runs `kill` of procps.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, procps, tzdata")
# Not a recommendation, because installing Debian's etcd starts it without TLS.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-client, etcd-server, mariadb-client")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
include(CPack)
