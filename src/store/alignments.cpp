#include "store/alignments.h"

#include <fstream>

#include "base/bytes.h"
#include "os/file.h"
#include "store/format.h"

namespace canopy::store {

namespace fs = std::filesystem;

namespace {
constexpr std::size_t kMaxFileBytes = std::size_t{2} << 30;
}  // namespace

fs::path alignment_path(const fs::path& run, DeviceId device) {
  return run / "audit" / (std::to_string(device) + ".alignments");
}

bool append_alignment(const fs::path& file, Epoch epoch, ByteView alignment) {
  Bytes body;
  ByteWriter writer(body);
  writer.put(epoch);
  writer.put_bytes(alignment);
  const Bytes frame = encode_frame(Tag::kAlignment, body);

  std::error_code shown_by_the_write;
  fs::create_directories(file.parent_path(), shown_by_the_write);
  std::ofstream out(file, std::ios::binary | std::ios::app);
  out.write(reinterpret_cast<const char*>(frame.data()), static_cast<std::streamsize>(frame.size()));
  out.close();
  return out.good();
}

std::optional<Bytes> find_alignment(const fs::path& file, Epoch epoch) {
  const std::string content = os::read_file(file, kMaxFileBytes);
  std::optional<Bytes> found;
  scan_frames({reinterpret_cast<const std::uint8_t*>(content.data()), content.size()},
              [&](Tag tag, ByteView body) {
                ByteReader in(body);
                if (found || tag != Tag::kAlignment || in.get<Epoch>() != epoch) return;
                const ByteView alignment = in.get_bytes(in.remaining());
                found.emplace(alignment.begin(), alignment.end());
              });
  return found;
}

}  // namespace canopy::store
