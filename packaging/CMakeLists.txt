# The components are "program", "shared_library" and "library".
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS tetherfs COMPONENT program)

# The documents are printed at installation, so that building the target tetherfs is sufficient.
function(install_generated_document document file_name destination)
  set(path ${CMAKE_CURRENT_BINARY_DIR}/${file_name})
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:tetherfs>\" generate ${document}
                                OUTPUT_FILE \"${path}\" COMMAND_ERROR_IS_FATAL ANY)"
          COMPONENT program)
  install(FILES ${path} DESTINATION ${destination} COMPONENT program)
endfunction()
install_generated_document(manual tetherfs.1 ${CMAKE_INSTALL_MANDIR}/man1)
install_generated_document(mount-manual mount.tetherfs.8 ${CMAKE_INSTALL_MANDIR}/man8)
install_generated_document(bash-completion tetherfs
                           ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)

set(document_directory ${CMAKE_INSTALL_DATADIR}/doc/tetherfs)
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${document_directory} COMPONENT program)
install(TARGETS tetherfs_preload LIBRARY DESTINATION lib COMPONENT program)
install(DIRECTORY monitoring DESTINATION share/tetherfs COMPONENT program)
install(PROGRAMS slurm/prolog-slurmctld DESTINATION share/tetherfs/slurm COMPONENT program)
install(DIRECTORY ../docs DESTINATION ${document_directory} COMPONENT program)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/TetherFS)
set_target_properties(tetherfs_client PROPERTIES EXPORT_NAME client)
target_compile_features(tetherfs_client INTERFACE $<INSTALL_INTERFACE:cxx_std_20>)
install(TARGETS tetherfs_client tetherfs_rpc tetherfs_runtime tetherfs_protocol tetherfs_base
        EXPORT TetherFSTargets ARCHIVE COMPONENT library
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS tetherfs_c_api LIBRARY COMPONENT shared_library NAMELINK_COMPONENT library)
install(DIRECTORY ../include/tetherfs TYPE INCLUDE COMPONENT library)
install(EXPORT TetherFSTargets NAMESPACE TetherFS:: DESTINATION ${package_directory}
        COMPONENT library)
write_basic_package_version_file(TetherFSConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES TetherFSConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/TetherFSConfigVersion.cmake
        DESTINATION ${package_directory} COMPONENT library)
