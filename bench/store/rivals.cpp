// Other ways to make a grid durable, for the race in store_bench.cpp.
#include <fcntl.h>
#include <lmdb.h>
#include <sqlite3.h>
#include <unistd.h>

#include <filesystem>
#include <functional>

#include "os/descriptor.h"
#include "store/format.h"

namespace canopy::store {

using Commit = std::function<bool(const hal::GridRecord&)>;

Commit open_rival(const std::string& name, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  if (name == "append" || name == "fallocate") {
    const int fd = ::open((folder / "log").c_str(), O_WRONLY | O_CREAT, 0600);
    if (name == "fallocate") ::posix_fallocate(fd, 0, kSegmentBytes);
    return [fd](const hal::GridRecord& record) {
      const Bytes frame = encode_record(record);
      return ::write(fd, frame.data(), frame.size()) > 0 && ::fdatasync(fd) == 0;
    };
  }
  if (name == "sqlite") {
    sqlite3* db = nullptr;
    sqlite3_open((folder / "log.db").c_str(), &db);
    sqlite3_exec(db,
                 "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
                 "PRAGMA wal_autocheckpoint=8; CREATE TABLE grids(epoch INTEGER PRIMARY KEY, body BLOB)",
                 nullptr, nullptr, nullptr);
    sqlite3_stmt* insert = nullptr;
    sqlite3_prepare_v2(db, "INSERT INTO grids VALUES(?, ?)", -1, &insert, nullptr);
    return [insert](const hal::GridRecord& record) {
      sqlite3_bind_int64(insert, 1, record.epoch);
      sqlite3_bind_blob(insert, 2, record.payload.data(), static_cast<int>(record.payload.size()), nullptr);
      return sqlite3_step(insert) == SQLITE_DONE && sqlite3_reset(insert) == SQLITE_OK;
    };
  }
  MDB_env* env = nullptr;
  mdb_env_create(&env);
  mdb_env_open(env, folder.c_str(), 0, 0600);
  return [env](hal::GridRecord record) {
    MDB_txn* txn = nullptr;
    MDB_dbi table = 0;
    MDB_val key{sizeof record.epoch, &record.epoch};
    MDB_val value{record.payload.size(), record.payload.data()};
    return mdb_txn_begin(env, nullptr, 0, &txn) == 0 &&
           mdb_dbi_open(txn, nullptr, MDB_INTEGERKEY, &table) == 0 &&
           mdb_put(txn, table, &key, &value, MDB_APPEND) == 0 && mdb_txn_commit(txn) == 0;
  };
}

}  // namespace canopy::store
