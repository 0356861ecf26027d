# The Debian package: all that package.cmake installs, and what it takes to run a node as a service.
# That part is left out of a plain install, which may have any prefix and need not be root's.
set(packaging ${PROJECT_SOURCE_DIR}/packaging)
set(service COMPONENT service EXCLUDE_FROM_ALL)
install(FILES ${packaging}/node.toml DESTINATION /etc/shardkeep ${service})
install(FILES ${packaging}/shardkeep.service DESTINATION /lib/systemd/system ${service})
install(FILES ${packaging}/sysusers.conf DESTINATION lib/sysusers.d RENAME shardkeep.conf ${service})
install(FILES ${packaging}/alerts.yml ${packaging}/dashboard.json
  DESTINATION share/shardkeep ${service})
install(DIRECTORY docs/ DESTINATION share/doc/shardkeep ${service} PATTERN _tools EXCLUDE)
install(FILES LICENSE DESTINATION share/doc/shardkeep RENAME copyright ${service})
# Its code is linked into the programs.
install(FILES ${IPSEC_MB_HEADERS}/../share/doc/libipsec-mb-dev/copyright OPTIONAL
  DESTINATION share/doc/shardkeep RENAME copyright.ipsec-mb ${service})

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL Unspecified service)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The shardkeep authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "keeps the state of long-running sessions alive when racks fail")
set(CPACK_PACKAGE_DESCRIPTION "The node, the command line, and the client library for C and C++.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, etcd-client, prometheus")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging}/debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
