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

constexpr std::size_t kMaxFileBytes = std::size_t{2} << 30;

bool append(const fs::path& file, Tag tag, Epoch epoch, ByteView content) {
  Bytes body;
  ByteWriter writer(body);
  writer.put(epoch);
  writer.put_bytes(content);
  const Bytes frame = encode_frame(tag, body);

  std::error_code shown_by_the_write;
  fs::create_directories(file.parent_path(), shown_by_the_write);
  const os::Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  return out && ::write(out.get(), frame.data(), frame.size()) == std::ssize(frame);
}

std::map<Epoch, Bytes> find_all(const fs::path& file, Tag wanted, std::span<const Epoch> epochs) {
  const std::string frames = os::read_file(file, kMaxFileBytes);
  std::map<Epoch, Bytes> found;
  scan_frames({reinterpret_cast<const std::uint8_t*>(frames.data()), frames.size()},
              [&](Tag tag, ByteView body) {
                ByteReader in(body);
                const auto epoch = in.get<Epoch>();
                if (tag != wanted || !std::ranges::binary_search(epochs, epoch)) return;
                const ByteView content = in.get_bytes(in.remaining());
                found.try_emplace(epoch, content.begin(), content.end());
              });
  return found;
}

std::optional<Bytes> find(const fs::path& file, Tag wanted, Epoch epoch) {
  std::map<Epoch, Bytes> found = find_all(file, wanted, {&epoch, 1});
  if (found.empty()) return {};
  return std::move(found.begin()->second);
}

}  // namespace

fs::path alignment_path(const fs::path& run, DeviceId device) {
  return run / "audit" / (std::to_string(device) + ".alignments");
}

bool append_alignment(const fs::path& file, Epoch epoch, ByteView alignment) {
  return append(file, Tag::kAlignment, epoch, alignment);
}

std::optional<Bytes> find_alignment(const fs::path& file, Epoch epoch) {
  return find(file, Tag::kAlignment, epoch);
}

std::map<Epoch, Bytes> find_alignments(const fs::path& file, std::span<const Epoch> epochs) {
  return find_all(file, Tag::kAlignment, epochs);
}

bool append_answer(const fs::path& file, Epoch epoch, const RecordedOutput& answer) {
  const std::string text = answer.version + '\n' + answer.json_line;
  return append(file, Tag::kAnswer, epoch, Bytes(text.begin(), text.end()));
}

std::optional<RecordedOutput> find_answer(const fs::path& file, Epoch epoch) {
  const std::optional<Bytes> text = find(file, Tag::kAnswer, epoch);
  if (!text) return {};
  const auto newline = std::ranges::find(*text, '\n');
  return RecordedOutput{{text->begin(), newline}, {newline + (newline == text->end() ? 0 : 1), text->end()}};
}

}  // namespace canopy::store
