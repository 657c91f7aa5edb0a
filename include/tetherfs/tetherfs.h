// The C API, in libtetherfs.so. docs/c-api.md has an example and the rules for paths.
//
// A function that returns int returns 0 or an errno value. Two values have their own meaning:
//   ETIMEDOUT    No majority of servers answered within the timeout. A mutation was not applied.
//   EINPROGRESS  The outcome of a mutation is unknown: it is applied once or not at all.
// Output parameters are set only on success.
//
// Calls may run concurrently, except with the call that frees their object, or on one
// TetherfsDirectory. After fork(2), every call on an object of the parent gives ECHILD.
#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// The size of a handle's text, with its terminating null byte.
#define TETHERFS_HANDLE_SIZE 51

// For tetherfs_get_attributes: do not follow a symbolic link in the last component.
#define TETHERFS_NO_FOLLOW 1

// For tetherfs_rename and tetherfs_commit_publication, as in renameat2(2). 0 replaces the target.
#define TETHERFS_NO_REPLACE 1
#define TETHERFS_EXCHANGE 2
// For tetherfs_commit_publication.
#define TETHERFS_TEMPORARY_NAME 4

struct TetherfsClient;
struct TetherfsDirectory;
struct TetherfsFile;
struct TetherfsPublication;

struct TetherfsAttributes {
  uint64_t id;    // st_ino. It never names another object.
  uint64_t size;  // For a directory, its entry count.
  uint64_t allocated_bytes;
  int64_t modification_time_ns;
  int64_t change_time_ns;
  uint32_t mode;  // st_mode, with the file type.
  uint32_t uid;
  uint32_t gid;
  uint32_t link_count;
  char handle[TETHERFS_HANDLE_SIZE];  // Valid in any process, across renames and failovers.
};

struct TetherfsEntry {
  const char* name;
  struct TetherfsAttributes attributes;
};

// Describes the calling thread's last failure. The text is valid until its next failure.
const char* tetherfs_get_error_message(void);

// Clients

// Uses the credentials and the umask that the process has now. Connects on first use. Each request
// is retried for `timeout_ms` milliseconds, or without limit if that is negative.
int tetherfs_open_client(const char* config_path, int64_t timeout_ms,
                         struct TetherfsClient** client);
// Opens a client with the config file, timeout, credentials and umask of `original`. Unlike the
// other calls, it accepts a client that was opened before a fork.
int tetherfs_reopen_client(const struct TetherfsClient* original, struct TetherfsClient** client);
// The client's open files, directories and publications stay usable.
void tetherfs_close_client(struct TetherfsClient* client);

// Names

int tetherfs_get_attributes(struct TetherfsClient* client, const char* path, int flags,
                            struct TetherfsAttributes* attributes);
int tetherfs_set_mode(struct TetherfsClient* client, const char* path, uint32_t mode);
// A null `time_ns` means the server's time.
int tetherfs_set_modification_time(struct TetherfsClient* client, const char* path,
                                   const int64_t* time_ns);
int tetherfs_create_directory(struct TetherfsClient* client, const char* path, uint32_t mode);
int tetherfs_remove_directory(struct TetherfsClient* client, const char* path);
int tetherfs_unlink(struct TetherfsClient* client, const char* path);
// Removes a file, a symbolic link or an empty directory. Gives ELOOP if any other component of
// `path` is a symbolic link, so a recursive removal cannot leave its tree.
int tetherfs_remove_without_following(struct TetherfsClient* client, const char* path);
int tetherfs_rename(struct TetherfsClient* client, const char* source_path, const char* target_path,
                    int flags);
// The same, for a caller that has already spent `wait_ms` on lookups for this rename. An
// eviction of the host in that time fails the call: see docs/eviction.md.
int tetherfs_rename_after_wait(struct TetherfsClient* client, const char* source_path,
                               const char* target_path, int flags, uint32_t wait_ms);
int tetherfs_create_symlink(struct TetherfsClient* client, const char* target, const char* path);
// The caller passes `*target` to tetherfs_free_string.
int tetherfs_read_symlink(struct TetherfsClient* client, const char* path, char** target);
// Gives a current path of the object, or ESTALE. The caller passes `*path` to tetherfs_free_string.
int tetherfs_resolve_handle(struct TetherfsClient* client, const char* handle, char** path);
void tetherfs_free_string(char* text);

// Listings

// The names are those of one instant. With `reads_attributes` zero, an entry has only its id, its
// handle and the file type in its mode. Otherwise the attributes are read afterwards, as by
// lstat(2), and a name that no longer exists by then can be left out.
int tetherfs_open_directory(struct TetherfsClient* client, const char* path, int reads_attributes,
                            struct TetherfsDirectory** directory);
// `*entries` is valid until the next call on `directory`. `*entry_count` is 0 only at the end.
int tetherfs_read_directory(struct TetherfsDirectory* directory,
                            const struct TetherfsEntry** entries, size_t* entry_count);
void tetherfs_close_directory(struct TetherfsDirectory* directory);

// Files

// Opens a regular file. `flags` has an access mode and any of O_CREAT, O_EXCL, O_TRUNC and
// O_APPEND.
int tetherfs_open_file(struct TetherfsClient* client, const char* path, int flags, uint32_t mode,
                       struct TetherfsFile** file);
// As tetherfs_open_file, without O_CREAT and O_EXCL. Gives ESTALE if the file was deleted.
int tetherfs_open_handle(struct TetherfsClient* client, const char* handle, int flags,
                         struct TetherfsFile** file);
// `*read_bytes` is less than `length` only at the end of the file.
int tetherfs_read_file(struct TetherfsFile* file, uint64_t offset, void* buffer, size_t length,
                       size_t* read_bytes);
// Buffers all of `data`. After an error, a prefix may be written. With O_APPEND it ignores
// `offset`, and appends each 64 MiB atomically.
int tetherfs_write_file(struct TetherfsFile* file, uint64_t offset, const void* data,
                        size_t length);
int tetherfs_truncate_file(struct TetherfsFile* file, uint64_t size);
int tetherfs_get_file_attributes(struct TetherfsFile* file, struct TetherfsAttributes* attributes);
// Makes the earlier writes durable and visible. It times out only if nothing is stored for a whole
// timeout, and the writes then remain buffered.
int tetherfs_sync_file(struct TetherfsFile* file);
// Syncs a writable file. Frees `file` even if that fails.
int tetherfs_close_file(struct TetherfsFile* file);

// Publication

// Creates a file without a name, as O_TMPFILE does in the directory of `path`, and opens it for
// reading and writing. Its handle is valid from the commit on. The caller closes both
// `*publication` and `*file`, in any order.
int tetherfs_begin_publication(struct TetherfsClient* client, const char* path, uint32_t mode,
                               struct TetherfsPublication** publication,
                               struct TetherfsFile** file);
// Makes the file durable, links it as ".tetherfs-RANDOM.tmp" and renames that to the last component
// of `path`. Fails if any write or truncation through `*file` has failed. `flags` is 0,
// TETHERFS_NO_REPLACE, or TETHERFS_TEMPORARY_NAME, which omits the rename.
int tetherfs_commit_publication(struct TetherfsPublication* publication, int flags);
// Removes the file unless it was renamed. Frees `publication` even if that fails.
int tetherfs_close_publication(struct TetherfsPublication* publication);

#define TETHERFS_UNFINISHED_OUTPUT_STATUS 120

// For bindings whose finalizers cannot report an error. Adds `count`, which may be negative, to a
// counter of the process. While that is positive, exit(0) ends the process with
// TETHERFS_UNFINISHED_OUTPUT_STATUS. A forked child starts at 0. Do not unload the library later.
void tetherfs_add_unfinished_outputs(int count);

#ifdef __cplusplus
}
#endif
