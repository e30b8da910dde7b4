#include "simulation/keeper.h"

#include "run/file_records.h"
#include "store/alignments.h"

namespace canopy::simulation {
namespace {

class FolderKeeper final : public Keeper {
 public:
  FolderKeeper(const run::Folder& folder, DeviceId id, run::Progress& progress)
      : folder_(folder), id_(id), records_(folder, id, progress) {}

  run::Records& records() override { return records_; }
  void keep_alignment(Epoch epoch, ByteView alignment) override {
    const std::filesystem::path file = store::alignment_path(folder_.path(), id_);
    if (!store::append_alignment(file, epoch, alignment)) os::fail("cannot write " + file.string());
  }
  void keep_claims(const claims::Record& record) override {
    const std::filesystem::path file = claims::path_beside(store::alignment_path(folder_.path(), id_));
    if (!claims::append(file, record)) os::fail("cannot write " + file.string());
  }
  void archive(const store::SimulatedDisk& disk) override { disk.dump(folder_.next_archive(id_)); }
  void tidy() override { records_.flush(kFlushBytes); }
  void close(const store::SimulatedDisk& disk) override {
    records_.flush();
    disk.dump(folder_.device(id_));
  }

 private:
  static constexpr std::size_t kFlushBytes = 64 << 10;

  const run::Folder& folder_;
  DeviceId id_;
  run::FileRecords records_;
};

}  // namespace

std::unique_ptr<Keeper> keep_in_folder(const run::Folder& folder, DeviceId id, run::Progress& progress) {
  return std::make_unique<FolderKeeper>(folder, id, progress);
}

}  // namespace canopy::simulation
