# What `cmake --install` and `make deb` install besides the C++ client.
install(TARGETS spotps RUNTIME COMPONENT program)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC COMPONENT program)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright COMPONENT program)
install(FILES spotps.conf TYPE DOC COMPONENT program)
install(DIRECTORY ${PROJECT_BINARY_DIR}/python/spotps DESTINATION lib/python3/dist-packages
        COMPONENT python PATTERN __pycache__ EXCLUDE PATTERN parquet EXCLUDE)
if(TARGET spotps_parquet)
  file(CREATE_LINK ../../../spotps/parquet ${CMAKE_CURRENT_BINARY_DIR}/parquet SYMBOLIC)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/parquet DESTINATION lib/python3/dist-packages/spotps
          COMPONENT python)
endif()
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT services)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The spotps maintainers <spotps@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "parameter server for training on spot machines")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The spotps program, its Python package, the C++ client and systemd units.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "adduser, ca-certificates, etcd-server (>= 3.4.21), libcurl4 (>= 7.84), libdnnl2, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
