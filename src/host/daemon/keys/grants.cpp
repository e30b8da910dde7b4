#include "daemon/keys/grants.h"

#include <fcntl.h>
#include <unistd.h>

#include "daemon/keys/key_file.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

constexpr std::string_view kMagic = "CNPYGRT1";
constexpr mode_t kOwnerAlone = 0600;
constexpr std::size_t kCheckBytes = 8;
constexpr std::size_t kContentBytes = sizeof(DeviceId) + sizeof(link::Day) + 2 * sizeof(Grant::Digest);
constexpr std::size_t kGrantBytes = kContentBytes + kCheckBytes;
constexpr std::size_t kMaxFileBytes = std::size_t{8} << 30;

void put_grant(Bytes& bytes, const Grant& grant) {
  ByteWriter out(bytes);
  out.put(grant.id);
  out.put(grant.end_day);
  out.put_bytes(grant.account);
  out.put_bytes(grant.key);
  const Grant::Digest check = grant_digest(ByteView(bytes).last(kContentBytes));
  out.put_bytes(ByteView(check).first(kCheckBytes));
}

std::optional<Grant> grant_in(ByteView bytes) {
  const Grant::Digest check = grant_digest(bytes.first(kContentBytes));
  if (!std::ranges::equal(bytes.last(kCheckBytes), ByteView(check).first(kCheckBytes))) return std::nullopt;
  ByteReader in(bytes);
  return Grant{in.get<DeviceId>(), in.get<link::Day>(), link::get_fixed<sizeof(Grant::Digest)>(in),
               link::get_fixed<sizeof(Grant::Digest)>(in)};
}

std::uint64_t start_of(const Grant::Digest& digest) { return ByteReader(digest).get<std::uint64_t>(); }

}  // namespace

Grant::Digest grant_digest(ByteView bytes) {
  const link::Secret hash = link::digest_of(bytes);
  ByteReader in(hash);
  return link::get_fixed<sizeof(Grant::Digest)>(in);
}

void Grants::create(const std::filesystem::path& file) {
  if (!os::has_content(file)) write_new_file(file, kMagic, kOwnerAlone);
}

Grants::Grants(std::filesystem::path file) : file_(std::move(file)) {
  const std::string text = os::read_file(file_, kMaxFileBytes);
  if (!text.starts_with(kMagic)) throw InputError(file_.string() + " is not a service's file of grants");
  ByteReader in(bytes_of(text).subspan(kMagic.size()));
  by_id_.reserve(in.remaining() / kGrantBytes);
  by_account_.reserve(in.remaining() / kGrantBytes);
  while (in.remaining() >= kGrantBytes) {
    const std::optional<Grant> grant = grant_in(in.get_bytes(kGrantBytes));
    if (grant) index(*grant);
    damaged_bytes_ += grant ? 0 : kGrantBytes;
  }
  // A kill may have torn the last grant, which then was never answered. Renewals pile up too.
  if (in.remaining() > 0 || damaged_bytes_ > 0 ||
      text.size() > kMagic.size() + 2 * by_id_.size() * kGrantBytes) {
    Bytes bytes(kMagic.begin(), kMagic.end());
    for (const auto& [id, grant] : by_id_) put_grant(bytes, grant);
    Drafts drafts;
    drafts.add(file_, std::string(bytes.begin(), bytes.end()), kOwnerAlone, Drafts::Sync::kYes);
    drafts.commit();
  }
  out_ = os::Descriptor(::open(file_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!out_) os::fail("cannot write " + file_.string());
}

void Grants::index(const Grant& grant) {
  const auto [entry, is_new] = by_id_.try_emplace(grant.id, grant);
  entry->second.end_day = std::max(entry->second.end_day, grant.end_day);
  if (is_new) by_account_.emplace(start_of(grant.account), grant.id);
}

std::vector<Grant> Grants::of_account(const Grant::Digest& account) const {
  std::vector<Grant> found;
  for (auto [entry, end] = by_account_.equal_range(start_of(account)); entry != end; ++entry) {
    if (const Grant& grant = by_id_.at(entry->second); grant.account == account) found.push_back(grant);
  }
  return found;
}

void Grants::add(const Grant& grant) {
  const auto known = by_id_.find(grant.id);
  if (known != by_id_.end() && known->second.end_day >= grant.end_day) return;
  index(grant);
  put_grant(unwritten_, grant);
}

void Grants::commit() {
  if (unwritten_.empty()) return;
  if (::write(out_.get(), unwritten_.data(), unwritten_.size()) != std::ssize(unwritten_) ||
      ::fdatasync(out_.get()) != 0)
    os::fail("cannot write " + file_.string());
  unwritten_.clear();
}

}  // namespace canopy::daemon
