#include "store/alignments.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/bytes.h"
#include "os/descriptor.h"
#include "os/file.h"
#include "store/format.h"

namespace canopy::store {

namespace fs = std::filesystem;

namespace {

constexpr std::size_t kPieceBytes = 8 * kMaxBodyBytes;

bool append(const fs::path& file, Tag tag, Epoch epoch, ByteView content) {
  Bytes body;
  ByteWriter writer(body);
  writer.put(epoch);
  writer.put_bytes(content);
  const Bytes frame = encode_frame(tag, body);

  std::error_code shown_by_the_write;
  fs::create_directories(file.parent_path(), shown_by_the_write);
  const os::Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  os::close_to_others(out);
  return out && ::write(out.get(), frame.data(), frame.size()) == std::ssize(frame);
}

using Visit = std::function<void(Tag, Epoch, ByteView content)>;

// The file is never trimmed, so it is read in pieces.
void scan_file(const fs::path& file, const Visit& visit) {
  const os::Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!in) os::fail("cannot read " + file.string());
  Bytes piece(kPieceBytes);
  for (off_t at = 0;;) {
    const ssize_t size = ::pread(in.get(), piece.data(), piece.size(), at);
    if (size < 0) os::fail("cannot read " + file.string());
    // A frame that the piece cuts is read again with the next.
    std::ptrdiff_t done = size - static_cast<std::ptrdiff_t>(kMaxBodyBytes + kFrameOverhead);
    scan_frames(ByteView(piece).first(size), [&](Tag tag, ByteView body) {
      done = std::max(done, body.data() + body.size() - piece.data());
      ByteReader reader(body);
      const auto epoch = reader.get<Epoch>();
      visit(tag, epoch, reader.get_bytes(reader.remaining()));
    });
    if (size < std::ssize(piece)) return;
    at += done;
  }
}

RecordedOutput decode_answer(ByteView text) {
  const auto newline = std::ranges::find(text, '\n');
  return {{text.begin(), newline}, {newline + (newline == text.end() ? 0 : 1), text.end()}};
}

}  // namespace

fs::path alignment_path(const fs::path& run, DeviceId device) {
  return run / "audit" / (std::to_string(device) + ".alignments");
}

bool append_alignment(const fs::path& file, Epoch epoch, ByteView alignment) {
  return append(file, Tag::kAlignment, epoch, alignment);
}

std::map<Epoch, Bytes> find_alignments(const fs::path& file, std::span<const Epoch> epochs) {
  std::map<Epoch, Bytes> found;
  scan_file(file, [&](Tag tag, Epoch epoch, ByteView content) {
    if (tag == Tag::kAlignment && std::ranges::binary_search(epochs, epoch))
      found.try_emplace(epoch, content.begin(), content.end());
  });
  return found;
}

bool append_answer(const fs::path& file, Epoch epoch, const RecordedOutput& answer) {
  const std::string text = answer.version + '\n' + answer.json_line;
  return append(file, Tag::kAnswer, epoch, Bytes(text.begin(), text.end()));
}

std::vector<AuditedFix> find_fixes(const fs::path& file, Epoch wanted) {
  std::vector<AuditedFix> fixes;
  scan_file(file, [&](Tag tag, Epoch epoch, ByteView content) {
    if (epoch != wanted) return;
    if (tag == Tag::kAlignment) fixes.push_back({{content.begin(), content.end()}, std::nullopt});
    if (tag == Tag::kAnswer && !fixes.empty() && !fixes.back().answer)
      fixes.back().answer = decode_answer(content);
  });
  return fixes;
}

}  // namespace canopy::store
