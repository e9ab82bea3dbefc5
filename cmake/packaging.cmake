# `cmake --install` and the Debian package.
include(GNUInstallDirs)

install(TARGETS vdarray)
install(FILES packaging/vdarray-controller@.service packaging/vdarray-drive@.service DESTINATION lib/systemd/system)
install(FILES packaging/vdarray.example.toml packaging/prometheus-alerts.yml src/admin/assets/openapi.yaml
  DESTINATION ${CMAKE_INSTALL_DATADIR}/vdarray)
install(FILES README.md CHANGELOG.md LICENSE TYPE DOC)
install(DIRECTORY docs journal TYPE DOC)
# The pages link to these by their paths in the source tree.
install(FILES packaging/vdarray.example.toml packaging/prometheus-alerts.yml DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging)
install(FILES src/admin/assets/openapi.yaml DESTINATION ${CMAKE_INSTALL_DOCDIR}/src/admin/assets)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The vdarray developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Block storage array for NVMe/TCP and NBD, backed by an object store")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "Two controllers log each write on a group of seven drives and flush it to S3-compatible storage.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ca-certificates")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
