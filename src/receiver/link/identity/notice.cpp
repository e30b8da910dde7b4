#include "link/identity/notice.h"

#include <sodium.h>

#include "link/bulk.h"

namespace canopy::link {
namespace {

using Magic = std::array<std::uint8_t, 4>;
constexpr Magic kSignedOnce = {'N', 'T', 'C', '1'};
constexpr Magic kSignedTwice = {'N', 'T', 'C', '2'};
constexpr std::size_t kHeadBytes = sizeof(Magic) + 3 * sizeof(std::uint32_t);

bool starts_with(ByteView bytes, const Magic& magic) {
  return bytes.size() >= magic.size() && std::ranges::equal(bytes.first(magic.size()), magic);
}

// All that follows the ids.
std::size_t tail_bytes(ByteView notice) {
  return sizeof(Signature) + (starts_with(notice, kSignedTwice) ? sizeof(PublicKey) + sizeof(Signature) : 0);
}

Notice read(ByteView bytes) {
  ByteReader in(bytes.subspan(sizeof(Magic) + sizeof(IssuerTag)));
  Notice notice{{}, in.get<std::uint32_t>(), in.get<std::uint32_t>()};
  while (in.remaining() > tail_bytes(bytes)) notice.revoked.push_back(in.get<DeviceId>());
  std::ranges::sort(notice.revoked);
  if (starts_with(bytes, kSignedTwice))
    std::ranges::copy(in.get_bytes(sizeof(PublicKey)), notice.successor.emplace().begin());
  return notice;
}

bool ends_with_signature(ByteView bytes, const PublicKey& signer) {
  return is_signed(signer, bytes.first(bytes.size() - sizeof(Signature)), bytes.last(sizeof(Signature)));
}

}  // namespace

IssuerTag tag_of(const PublicKey& issuer) { return ByteReader(issuer).get<IssuerTag>(); }

Bytes sign_notice(const Signer& issuer, std::uint32_t revision, std::uint32_t until_second,
                  std::span<const DeviceId> revoked, const Signer* successor) {
  Bytes notice;
  ByteWriter out(notice);
  out.put_bytes(successor != nullptr ? kSignedTwice : kSignedOnce);
  for (const std::uint32_t word : {tag_of(issuer.public_key()), revision, until_second}) out.put(word);
  for (const DeviceId id : revoked) out.put(id);
  if (successor != nullptr) {
    out.put_bytes(successor->public_key());
    out.put_bytes(successor->sign(notice));
  }
  out.put_bytes(issuer.sign(notice));
  return notice;
}

bool is_notice(ByteView notice) {
  const std::size_t least = kHeadBytes + tail_bytes(notice);
  return (starts_with(notice, kSignedOnce) || starts_with(notice, kSignedTwice)) && notice.size() >= least &&
         notice.size() <= least + kMostIdsInANotice * sizeof(DeviceId) &&
         (notice.size() - least) % sizeof(DeviceId) == 0;
}

IssuerTag tag_in(ByteView notice) { return ByteReader(notice.subspan(sizeof(Magic))).get<IssuerTag>(); }

bool names_issuer(ByteView notice, const PublicKey& issuer) { return tag_in(notice) == tag_of(issuer); }

std::optional<Notice> open_notice(ByteView notice, const PublicKey& issuer) {
  if (!is_notice(notice) || !ends_with_signature(notice, issuer)) return std::nullopt;
  Notice opened = read(notice);
  opened.issuer = issuer;
  if (opened.successor &&
      !ends_with_signature(notice.first(notice.size() - sizeof(Signature)), *opened.successor))
    return std::nullopt;
  return opened;
}

Bytes veil(ByteView notice, const PublicKey& issuer) {
  Bytes veiled(notice.begin(), notice.end());
  if (!is_notice(notice)) return veiled;
  start_sodium();
  // What stays readable differs between any two notices, so each has a key of its own.
  Bytes readable(notice.begin(), notice.begin() + kHeadBytes);
  ByteWriter(readable).put_bytes(notice.last(sizeof(Signature)));
  Secret key;
  crypto_generichash(key.data(), key.size(), readable.data(), readable.size(), issuer.data(), issuer.size());
  constexpr std::array<std::uint8_t, crypto_stream_chacha20_NONCEBYTES> kNonce{};
  std::uint8_t* const hidden = veiled.data() + kHeadBytes;
  crypto_stream_chacha20_xor(hidden, hidden, notice.size() - readable.size(), kNonce.data(), key.data());
  return veiled;
}

DeviceId veil_id(DeviceId id, const PublicKey& issuer, std::uint32_t salt) {
  start_sodium();
  const auto input = std::bit_cast<std::array<std::uint8_t, sizeof salt>>(salt);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> mask;
  crypto_generichash(mask.data(), mask.size(), input.data(), input.size(), issuer.data(), issuer.size());
  return id ^ ByteReader(mask).get<DeviceId>();
}

Bytes write_telling(const Telling& telling) {
  Bytes content;
  ByteWriter out(content);
  out.put(telling.salt);
  out.put(telling.teller);
  out.put_bytes(telling.notice);
  return bulk_datagram(telling.to_group ? SectionType::kNoticeToAll : SectionType::kNoticeToOne, content);
}

std::optional<Telling> read_telling(ByteView datagram) {
  for (const auto& [type, content] : bulk_sections(datagram)) {
    if (type != SectionType::kNoticeToOne && type != SectionType::kNoticeToAll) continue;
    ByteReader in(content);
    const auto salt = in.get<std::uint32_t>();
    const Telling telling{in.get<DeviceId>(), type == SectionType::kNoticeToAll, in.get_bytes(in.remaining()),
                          salt};
    if (is_notice(telling.notice)) return telling;
  }
  return std::nullopt;
}

Bytes write_question(const Question& question) {
  Bytes content;
  ByteWriter out(content);
  for (const std::uint32_t word : {question.from, question.teller, question.issuer, question.generation})
    out.put(word);
  out.put_bytes(question.box);
  return bulk_datagram(SectionType::kQuestion, content);
}

std::optional<Question> read_question(ByteView datagram) {
  for (const auto& [type, content] : bulk_sections(datagram)) {
    if (type != SectionType::kQuestion) continue;
    ByteReader in(content);
    const Question question{in.get<DeviceId>(), in.get<DeviceId>(), in.get<IssuerTag>(),
                            in.get<std::uint32_t>(), in.get_bytes(in.remaining())};
    if (in.ok()) return question;
  }
  return std::nullopt;
}

Notices::Notices(std::vector<Bytes> notices, std::span<const PublicKey> issuers)
    : notices_(std::move(notices)), issuers_(issuers.begin(), issuers.end()) {
  for (std::uint32_t k = 0; k < notices_.size(); ++k) {
    most_bytes_ = std::max(most_bytes_, notices_[k].size());
    if (k == 0 || tag_in(notices_[k]) != tag_in(notices_[k - 1])) by_issuer_.emplace_back();
    by_issuer_.back().push_back(k);
    for (const DeviceId id : read(notices_[k]).revoked) by_id_.emplace_back(id, k);
    if (const std::optional<PublicKey> issuer = issuer_in_use(k)) notices_[k] = veil(notices_[k], *issuer);
  }
  std::ranges::sort(by_id_);
}

std::optional<PublicKey> Notices::issuer_in_use(std::size_t notice) const {
  const auto issuer = std::ranges::find(issuers_, tag_in(notices_[notice]), tag_of);
  return issuer == issuers_.end() ? std::nullopt : std::optional(*issuer);
}

std::optional<std::size_t> Notices::revoking(DeviceId id, IssuerTag issuer) const {
  for (auto entry = std::ranges::lower_bound(by_id_, std::pair(id, 0U));
       entry != by_id_.end() && entry->first == id; ++entry) {
    if (tag_in(notices_[entry->second]) == issuer) return entry->second;
  }
  return std::nullopt;
}

}  // namespace canopy::link
