#include "link/identity/sealer.h"

#include <sodium.h>

#include "hal/network.h"

namespace canopy::link {
namespace {

// What was sealed in the last moment of that time is still on its way.
constexpr std::uint32_t kInFlightS = 3;
// A neighbour that is there sends something within this time.
constexpr std::uint32_t kUnreadableS = 15;
// Past this many, all are forgotten and agreed again when they are needed.
constexpr std::size_t kMaxRememberedPeers = 4096;
// A forged multicast costs a verification for each.
constexpr std::size_t kMostMessageKeys = 3;
// A guess at a tag is right less than once in 2^56 times. After each wrong one, so many messages are checked
// by their signatures, so that guesses stay few.
constexpr int kSignaturesAfterForgery = 4096;

static_assert(kTagBytes == crypto_aead_chacha20poly1305_ietf_ABYTES && kSignatureBytes == crypto_sign_BYTES);

// A pair has a key for each direction, so its nonce need not name the ends.
auto pair_nonce(const Header& header) {
  using Nonce = std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES>;
  return std::bit_cast<Nonce>(std::array{header.second, header.session, header.counter | kWireVersion << 24});
}

// Encrypts or decrypts a multicast's secret part. The signature, which covers the result, is its
// authenticator.
void apply_group_key(const Secret& key, const Header& header, ByteView in, std::uint8_t* out) {
  using Nonce = std::array<std::uint8_t, crypto_stream_xchacha20_NONCEBYTES>;
  const auto nonce = std::bit_cast<Nonce>(
      std::array{kWireVersion, header.from, header.second, header.session, header.counter, 0U});
  crypto_stream_xchacha20_xor(out, in.data(), in.size(), nonce.data(), key.data());
}

// What a multicast's signature covers. The member list is no secret, so without the veil's key in here an
// outsider could try its public keys on a signature. A message key stands in its place, so that nothing is
// decrypted with a wrong one.
Bytes signed_content(const Secret& veil, ByteView head, ByteView secret) {
  Bytes content;
  content.reserve(veil.size() + head.size() + secret.size());
  for (const ByteView piece : {ByteView(veil), head, secret}) ByteWriter(content).put_bytes(piece);
  return content;
}

// A parcel shares its pair's key with their messages. Its nonce is random, and this stands where a message
// has its head, so neither can pass for the other.
constexpr std::array<std::uint8_t, 6> kParcelContext = {'p', 'a', 'r', 'c', 'e', 'l'};
constexpr std::array<std::uint8_t, 6> kLedgerContext = {'l', 'e', 'd', 'g', 'e', 'r'};
ByteView context_of(ParcelKind kind) { return kind == ParcelKind::kLedger ? kLedgerContext : kParcelContext; }
constexpr std::size_t kParcelNonceBytes = crypto_aead_chacha20poly1305_ietf_NPUBBYTES;

// Hides a parcel's sender from outsiders. Applied again, it shows it.
DeviceId veil_sender(DeviceId id, ByteView nonce, const Secret& veil) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> mask;
  crypto_generichash(mask.data(), mask.size(), nonce.data(), nonce.size(), veil.data(), veil.size());
  return id ^ ByteReader(mask).get<DeviceId>();
}

// Hides a card from outsiders, who could follow it. Applied again, it shows it. The card needs no proof
// beside its own signature.
void veil_card(std::span<std::uint8_t> card, ByteView nonce, const Secret& veil) {
  crypto_stream_chacha20_ietf_xor(card.data(), card.data(), card.size(), nonce.data(),
                                  derive(veil, "card    ", 0).data());
}

// Puts it after the head of a datagram that has its proof, which serves as the nonce.
void insert_card(Bytes& datagram, std::size_t head_bytes, const Card& card, const Secret& veil) {
  Bytes bytes;
  ByteWriter out(bytes);
  put_card(out, card);
  veil_card(bytes, ByteView(datagram).last(kTagBytes), veil);
  datagram.insert(datagram.begin() + static_cast<std::ptrdiff_t>(head_bytes), bytes.begin(), bytes.end());
}

Card card_in(const Sealed& sealed, const Secret& veil) {
  std::array<std::uint8_t, kCardBytes> bytes{};
  std::ranges::copy(sealed.card, bytes.begin());
  veil_card(bytes, sealed.proof.last(kTagBytes), veil);
  ByteReader in(bytes);
  return get_card(in);
}

// A device seals no message under a key that one whom it knows to be revoked may have.
bool may_multicast(const Credentials& keys, DatagramType type) {
  if (keys.is_group_key_exposed) return false;
  return type == DatagramType::kBeacon || !keys.riders || (keys.message_key && keys.riders->is_key_safe);
}

// One that all members of a generation have.
Signer group_identity(const Credentials& credentials) {
  return identity_of(credentials.group_key, credentials.number);
}

}  // namespace

void Sealer::set_keyring(const Keyring& keyring) {
  cards_.set_keyring(keyring);
  std::vector<Keys> next;
  for (const Credentials& credentials : keyring) {
    Keys& keys = next.emplace_back(Keys{credentials, credentials.identity.exchange_secret(), {}, {}});
    keys.veil = veil_key(credentials.group_key);
    keys.alias = link::alias_key(credentials.group_key);
    crypto_scalarmult_base(keys.exchange_key.data(), keys.exchange_secret.data());
    const auto same = std::ranges::find_if(generations_, [&](const Keys& held) {
      return held.exchange_key == keys.exchange_key && (!credentials.card || held.veil == keys.veil);
    });
    keys.message_keys = {credentials.message_key};
    if (credentials.message_key) keys.message_keys.emplace_back();
    if (same == generations_.end()) continue;
    for (const std::optional<Secret>& earlier : same->message_keys) {
      if (keys.message_keys.size() < kMostMessageKeys && std::ranges::count(keys.message_keys, earlier) == 0)
        keys.message_keys.push_back(earlier);
    }
    keys.peers = std::move(same->peers);
    keys.lacking = std::move(same->lacking);
    forget_former_members(keys);
  }
  generations_ = std::move(next);
}

std::optional<PublicKey> Sealer::public_key_of(const Credentials& credentials, DeviceId id) {
  const std::optional<PublicKey> listed = credentials.public_key_of(id);
  return listed ? listed : cards_.key_of(id);
}

void Sealer::forget_former_members(Keys& keys) {
  std::erase_if(keys.peers, [&](const auto& entry) {
    return public_key_of(keys.credentials, entry.first) != entry.second.public_key;
  });
  std::erase_if(keys.lacking, [&](DeviceId id) { return !public_key_of(keys.credentials, id); });
}

void Sealer::set_time(std::uint32_t second, bool is_from_signal) {
  if (!cards_.set_time(second, is_from_signal)) return;
  for (Keys& keys : generations_) forget_former_members(keys);
}

void Sealer::learn_card(DeviceId id, const Card& card) {
  if (id == self_ || !cards_.learn(id, card, public_key_operations_)) return;
  for (Keys& keys : generations_) {
    const auto peer = keys.peers.find(id);
    if (peer != keys.peers.end() && peer->second.public_key != card.key) keys.peers.erase(peer);
  }
}

// Every beacon has the card, since the census takes a beacon that it cannot check for no device's. A guest
// sends none, so each of its requests has it.
std::size_t Sealer::card_bytes(Cast cast, const Terms& terms, bool has_body) const {
  if (!has_keys() || !generations_.back().credentials.card) return 0;
  if (cast == Cast::kMulticast) return !has_body && terms.demand == 0 ? kCardBytes : 0;
  const bool is_first_greeting = greets_with_card_ && !has_body && !(terms.hearing && terms.grant > 0);
  return is_first_greeting || role_of(self_) == Role::kGuest ? kCardBytes : 0;
}

Bytes Sealer::seal_introduction(bool asks, std::uint32_t second) {
  // Until a roll's grace has ended, only the old keys are sure to be shared.
  const Keys* keys = keys_at(std::max(second, kGraceS) - kGraceS);
  if (keys == nullptr) return {};
  Bytes content(kParcelNonceBytes);
  randombytes_buf(content.data(), content.size());
  ByteWriter out(content);
  out.put(static_cast<std::uint32_t>(asks));
  out.put(self_);
  if (keys->credentials.card) put_card(out, *keys->credentials.card);
  veil_card(std::span(content).subspan(kParcelNonceBytes), content, keys->veil);
  return content;
}

std::optional<Introduction> Sealer::open_introduction(ByteView content) {
  if (content.size() <= kParcelNonceBytes) return std::nullopt;
  for (const Keys& keys : generations_) {
    Bytes plain(content.begin() + kParcelNonceBytes, content.end());
    veil_card(plain, content, keys.veil);
    ByteReader in(plain);
    const auto asks = in.get<std::uint32_t>();
    const auto from = in.get<DeviceId>();
    if (asks > 1 || !in.ok()) continue;
    const bool was_known = is_member_of_any(from);
    if (in.remaining() >= kCardBytes) learn_card(from, get_card(in));
    if (is_member_of_any(from)) return Introduction{from, asks == 1, !was_known};
  }
  return std::nullopt;
}

Sealer::Keys* Sealer::keys_at(std::uint32_t second) {
  Keys* latest = generations_.empty() ? nullptr : &generations_.front();
  for (Keys& keys : generations_) {
    if (keys.credentials.from_second <= second) latest = &keys;
  }
  // A device may have a roll's list and still lack the key file for it.
  return latest != nullptr && second >= std::uint64_t{latest->credentials.until_second} + kGraceS ? nullptr
                                                                                                  : latest;
}

// The generations before and after the roll that is under way, or else the next, or else the last. There must
// be two at least.
std::pair<Sealer::Keys&, Sealer::Keys&> Sealer::roll_at(std::uint32_t second) {
  std::size_t next = 1;
  while (next + 1 < generations_.size() && generations_[next + 1].credentials.from_second <= second) ++next;
  if (next + 1 < generations_.size() &&
      second >= std::uint64_t{generations_[next].credentials.from_second} + kGraceS)
    ++next;
  return {generations_[next - 1], generations_[next]};
}

Sealer::Peer* Sealer::find_peer(Keys& keys, DeviceId id) {
  if (const auto known = keys.peers.find(id); known != keys.peers.end()) return &known->second;
  const std::optional<PublicKey> public_key = public_key_of(keys.credentials, id);
  if (!public_key) {
    cards_.note_missed(id);
    return nullptr;
  }
  if (keys.peers.size() >= kMaxRememberedPeers) {
    keys.peers.clear();
    keys.lacking.clear();
  }
  return &(keys.peers[id] = {*public_key, std::nullopt});
}

bool Sealer::is_member(DeviceId id, std::uint32_t second) {
  Keys* keys = keys_at(second);
  return keys != nullptr && find_peer(*keys, id) != nullptr;
}

bool Sealer::is_member_of_any(DeviceId id) {
  return std::ranges::any_of(generations_, [&](Keys& keys) { return find_peer(keys, id) != nullptr; });
}

Role Sealer::role_of(DeviceId id) const {
  for (const Keys& keys : generations_) {
    if (const auto& roles = keys.credentials.roles; roles && roles->contains(id)) return roles->at(id);
  }
  return has_keys() ? link::role_of(generations_.back().credentials, id) : Role::kReceiver;
}

// Until a roll's grace has ended, only the old keys are sure to be shared. The key changes on a whole minute,
// as an alias does, so that a listener never meets two changes at once.
const Secret* Sealer::alias_key(std::uint32_t second) {
  const Keys* const keys = keys_at(std::max(second - second % 60, kGraceS) - kGraceS);
  return keys != nullptr ? &keys->alias : nullptr;
}

// Its list may be one whose roll has since been given other keys. Nothing shows who it is, so any member that
// has not used the new keys may lack them. A forgery can do no more by this than keep the old keys in use for
// their ten minutes.
bool Sealer::has_unreadable_neighbour(std::uint32_t second) const {
  return unreadable_second_ && second - *unreadable_second_ < kUnreadableS;
}

Sealer::Keys* Sealer::sealing_keys(DeviceId to, const Header& header) {
  Keys* keys = keys_at(header.second);
  if (generations_.size() < 2) return keys;
  const auto [old, next] = roll_at(header.second);
  const bool is_multicast = header.cast == Cast::kMulticast;
  // This device's clock may be so slow that the peer has retired the old keys, or the peer may lack them.
  for (Keys* later : {&generations_.back(), &next}) {
    const auto peer = is_multicast || later == keys ? later->peers.end() : later->peers.find(to);
    if (peer != later->peers.end() && peer->second.is_using) return later;
  }
  if (keys != &next) return keys;
  const auto peer = is_multicast ? next.peers.end() : next.peers.find(to);
  const bool has_keys = peer != next.peers.end() && peer->second.has_keys;
  const bool is_lacked = (is_multicast ? !next.lacking.empty() : next.lacking.contains(to)) ||
                         (!has_keys && has_unreadable_neighbour(header.second));
  return is_lacked && header.second - next.credentials.from_second < kGraceS ? &old : keys;
}

// Both ends know each other's public key from the member list, so they agree without a handshake.
const Sealer::PairKeys* Sealer::pair_keys(Keys& keys, DeviceId id) {
  Peer* peer = id == self_ ? nullptr : find_peer(keys, id);
  if (peer == nullptr) return nullptr;
  if (!peer->pair) {
    ++public_key_operations_;
    std::array<std::uint8_t, crypto_kx_PUBLICKEYBYTES> theirs;
    PairKeys pair;
    const auto agree = self_ < id ? crypto_kx_client_session_keys : crypto_kx_server_session_keys;
    if (crypto_sign_ed25519_pk_to_curve25519(theirs.data(), peer->public_key.data()) != 0 ||
        agree(pair.receive.data(), pair.send.data(), keys.exchange_key.data(), keys.exchange_secret.data(),
              theirs.data()) != 0) {
      return nullptr;
    }
    pair.receive_tags = tag_key(pair.receive);
    pair.send_tags = tag_key(pair.send);
    peer->pair = pair;
  }
  return &*peer->pair;
}

std::vector<TagKey> Sealer::tag_keys(Keys& keys, std::span<const DeviceId> listeners) {
  std::vector<TagKey> found;
  for (const DeviceId listener : listeners) {
    if (const PairKeys* pair = pair_keys(keys, listener)) found.push_back(pair->send_tags);
  }
  return found;
}

Bytes Sealer::seal(DeviceId to, const Header& header, ByteView body, std::span<const DeviceId> listeners) {
  sealed_second_ = header.second;
  Keys* keys = sealing_keys(to, header);
  if (keys == nullptr) return {};
  // Greetings go on, since such a peer may bring the ledger.
  if (header.cast == Cast::kUnicast && cards_.is_in_doubt(to)) body = {};
  const std::optional<Card>& card = keys->credentials.card;
  const bool has_card = card_bytes(header.cast, header.terms, !body.empty()) > 0;
  Bytes datagram;
  datagram.reserve(datagram_bytes(header.cast, header.from, body.size() + 2 * kChallengeBytes));
  put_head(datagram, header, !body.empty(), has_card);
  if (header.cast == Cast::kMulticast &&
      !may_multicast(keys->credentials, type_of(datagram).value_or(DatagramType::kMulticast)))
    return {};
  const std::size_t head_bytes = datagram.size();
  put_secret_part(datagram, header, body);
  put_tags(datagram, head_bytes, keys->credentials.message_key.value_or(keys->veil),
           tag_keys(*keys, listeners));
  const std::size_t secret_bytes = datagram.size() - head_bytes;

  if (header.cast == Cast::kMulticast) {
    std::uint8_t* secret = datagram.data() + head_bytes;
    const std::optional<Secret> message_key =
        type_of(datagram) == DatagramType::kMulticast ? keys->credentials.message_key : std::nullopt;
    apply_group_key(message_key.value_or(keys->credentials.group_key), header, {secret, secret_bytes},
                    secret);
    ByteWriter(datagram).put_bytes(keys->credentials.identity.sign(signed_content(
        message_key.value_or(keys->veil), {datagram.data(), head_bytes}, {secret, secret_bytes})));
    if (has_card && card) insert_card(datagram, head_bytes, *card, keys->veil);
    veil_preamble(datagram, keys->veil);
    return datagram;
  }
  const PairKeys* pair = pair_keys(*keys, to);
  if (pair == nullptr) return {};
  datagram.resize(datagram.size() + kTagBytes);
  std::uint8_t* secret = datagram.data() + head_bytes;
  crypto_aead_chacha20poly1305_ietf_encrypt(secret, nullptr, secret, secret_bytes, datagram.data(),
                                            head_bytes, nullptr, pair_nonce(header).data(),
                                            pair->send.data());
  if (has_card && card) insert_card(datagram, head_bytes, *card, keys->veil);
  veil_preamble(datagram, keys->veil);
  return datagram;
}

Bytes Sealer::seal_for_no_one(const Header& header, std::size_t body_bytes) {
  const Keys* keys = sealing_keys(self_, header);
  if (keys == nullptr) return {};
  Bytes datagram;
  put_head(datagram, header, body_bytes > 0);
  const std::size_t head_bytes = datagram.size();
  datagram.resize(datagram_bytes(header.cast, header.from, body_bytes));
  randombytes_buf(&datagram[head_bytes], datagram.size() - head_bytes);
  veil_preamble(datagram, keys->veil);
  return datagram;
}

std::optional<Sealed> Sealer::unveil(ByteView datagram) {
  if (type_of(datagram).value_or(DatagramType::kBulk) >= DatagramType::kBulk) return std::nullopt;
  std::optional<Sealed> found;
  for (Keys& keys : generations_) {
    std::optional<Sealed> sealed = unveil_preamble(datagram, keys.veil, has_ledger());
    if (sealed) sealed->generation = &keys - generations_.data();
    // If a wrong key has passed by chance, only the proof tells which is right.
    if (sealed && (!found || open_with(keys, *sealed))) found = std::move(sealed);
  }
  if (!found) unreadable_second_ = sealed_second_;
  return found;
}

std::optional<Header> Sealer::sender_of_other_version(ByteView datagram) const {
  if (version_of(datagram) == kWireVersion) return std::nullopt;
  for (const Keys& keys : generations_) {
    if (const std::optional<Sealed> sealed = unveil_preamble(datagram, keys.veil)) return sealed->header;
  }
  return std::nullopt;
}

std::optional<Opened> Sealer::decrypt(Keys& keys, DeviceId peer, const Sealed& sealed,
                                      const std::optional<Secret>& message_key) {
  const Header& header = sealed.header;
  std::array<std::uint8_t, hal::kMaxDatagramBytes> plain;
  if (header.cast == Cast::kMulticast) {
    apply_group_key(message_key.value_or(keys.credentials.group_key), header, sealed.secret, plain.data());
  } else {
    const PairKeys* pair = pair_keys(keys, peer);
    if (pair == nullptr ||
        crypto_aead_chacha20poly1305_ietf_decrypt_detached(
            plain.data(), nullptr, sealed.secret.data(), sealed.secret.size(), sealed.proof.data(),
            sealed.head().data(), sealed.head().size(), pair_nonce(header).data(),
            (header.from == self_ ? pair->send : pair->receive).data()) != 0) {
      return std::nullopt;
    }
  }
  return decode(header, ByteView(plain).first(sealed.secret.size()));
}

std::optional<Opened> Sealer::open_by_tag(Keys& keys, const Sealed& sealed,
                                          const std::optional<Secret>& message_key) {
  if (signatures_owed_ > 0) return std::nullopt;
  std::array<std::uint8_t, hal::kMaxDatagramBytes> room;
  apply_group_key(message_key.value_or(keys.credentials.group_key), sealed.header, sealed.secret,
                  room.data());
  const ByteView plain = ByteView(room).first(sealed.secret.size());
  const PairKeys* pair = has_tags(plain) ? pair_keys(keys, sealed.header.from) : nullptr;
  if (pair == nullptr || !has_tag(pair->receive_tags, message_key.value_or(keys.veil), sealed.head(), plain))
    return std::nullopt;
  return decode(sealed.header, plain);
}

std::optional<Opened> Sealer::open_with(Keys& keys, const Sealed& sealed) {
  const Header& header = sealed.header;
  opened_until_ = keys.credentials.until_second;
  if (!sealed.card.empty()) learn_card(header.from, card_in(sealed, keys.veil));
  if (header.cast == Cast::kUnicast) return decrypt(keys, header.from, sealed);
  Peer* peer = find_peer(keys, header.from);
  if (peer == nullptr) return std::nullopt;
  const auto is_signed_with = [&](const Secret& key) {
    ++public_key_operations_;
    return peer->verifier.is_signed(peer->public_key, signed_content(key, sealed.head(), sealed.secret),
                                    sealed.proof);
  };
  if (sealed.is_beacon())
    return is_signed_with(keys.veil) ? decrypt(keys, header.from, sealed) : std::nullopt;
  const std::optional<Secret>& last_key = keys.message_keys[peer->message_key % keys.message_keys.size()];
  if (std::optional<Opened> opened = open_by_tag(keys, sealed, last_key)) return opened;
  for (std::size_t tried = 0; tried < keys.message_keys.size(); ++tried) {
    const std::size_t k = (peer->message_key + tried) % keys.message_keys.size();
    if (!is_signed_with(keys.message_keys[k].value_or(keys.veil))) continue;
    peer->message_key = k;
    signatures_owed_ = std::max(signatures_owed_ - 1, 0);
    return decrypt(keys, header.from, sealed, keys.message_keys[k]);
  }
  signatures_owed_ = kSignaturesAfterForgery;
  return std::nullopt;
}

bool Sealer::is_retired(std::uint32_t second, std::uint32_t now_second) const {
  return std::max(second, now_second) >= std::uint64_t{opened_until_} + kGraceS + kInFlightS;
}

bool Sealer::is_early(const Sealed& sealed, std::uint32_t now_second) const {
  return sealed.generation > 0 && generations_.at(sealed.generation).credentials.from_second >
                                      std::max(sealed.header.second, now_second);
}

std::optional<Opened> Sealer::open(const Sealed& sealed) {
  const DeviceId from = sealed.header.from;
  if (sealed.generation >= generations_.size() || from == self_) return std::nullopt;
  Keys& used = generations_[sealed.generation];
  std::optional<Opened> opened = open_with(used, sealed);
  if (opened && cards_.is_in_doubt(from)) opened = Opened{opened->header, std::nullopt};
  if (!opened || generations_.size() == 1) return opened;

  Keys& next = roll_at(sealed.header.second).second;
  // A peer that lacks the keys in force starts early on the last generation's.
  if (Keys& last = generations_.back(); &last != &next) {
    if (Peer* peer = find_peer(last, from)) peer->is_using = &used == &last;
    if (&used == &last) return opened;
  }
  Peer* peer = find_peer(next, from);
  if (peer == nullptr) return opened;
  peer->is_using = &used == &next;
  peer->has_keys = peer->has_keys || peer->is_using;
  if (peer->has_keys) {
    next.lacking.erase(from);
  } else if (keys_at(sealed.header.second) == &next) {
    next.lacking.insert(from);
  }
  return opened;
}

std::optional<Notice> Sealer::open_notice(ByteView notice) {
  for (const Keys& keys : generations_) {
    const PublicKey& own = keys.credentials.issuer;
    if (!names_issuer(notice, own)) continue;
    ++public_key_operations_;
    return link::open_notice(veil(notice, own), own);
  }
  return std::nullopt;
}

Sealer::Keys* Sealer::keys_from(IssuerTag issuer) {
  const auto found = std::ranges::find(generations_, issuer,
                                       [](const Keys& keys) { return tag_of(keys.credentials.issuer); });
  return found == generations_.end() ? nullptr : &*found;
}

Bytes Sealer::seal_question(Question question, std::span<const DeviceId> ids, std::uint32_t second) {
  Keys* keys = keys_at(second);
  if (keys == nullptr || tag_of(keys->credentials.issuer) != question.issuer)
    keys = keys_from(question.issuer);
  if (keys == nullptr) return {};
  public_key_operations_ += 2;
  const Peer* teller = find_peer(*keys, question.teller);
  const PublicKey reader =
      teller != nullptr ? teller->public_key : group_identity(keys->credentials).public_key();
  std::array<std::uint8_t, crypto_box_PUBLICKEYBYTES> theirs;
  Bytes box(ids.size_bytes() + crypto_box_SEALBYTES);
  if (crypto_sign_ed25519_pk_to_curve25519(theirs.data(), reader.data()) != 0 ||
      crypto_box_seal(box.data(), reinterpret_cast<const std::uint8_t*>(ids.data()), ids.size_bytes(),
                      theirs.data()) != 0)
    return {};
  question.generation = keys->credentials.number;
  question.box = box;
  return write_question(veil_ends(question));
}

// A box starts with a key that is drawn for it alone, which serves as the salts.
Question Sealer::veil_ends(Question question) {
  const Keys* keys = keys_from(question.issuer);
  ByteReader salts(question.box);
  for (DeviceId* id : {&question.from, &question.teller})
    *id = keys != nullptr ? veil_id(*id, keys->credentials.issuer, salts.get<std::uint32_t>()) : 0;
  return question;
}

std::vector<DeviceId> Sealer::open_question(const Question& question) {
  const Keys* keys = keys_from(question.issuer);
  const std::size_t bytes =
      question.box.size() - std::min<std::size_t>(question.box.size(), crypto_box_SEALBYTES);
  std::vector<DeviceId> ids(std::min(bytes / sizeof(DeviceId), kMostIdsInAQuestion));
  if (keys == nullptr || ids.empty() || bytes != std::span(ids).size_bytes()) return {};
  const auto opens = [&](const Signer& reader) {
    public_key_operations_ += 2;
    const Secret secret = reader.exchange_secret();
    std::array<std::uint8_t, crypto_box_PUBLICKEYBYTES> own;
    crypto_scalarmult_base(own.data(), secret.data());
    return crypto_box_seal_open(reinterpret_cast<std::uint8_t*>(ids.data()), question.box.data(),
                                question.box.size(), own.data(), secret.data()) == 0;
  };
  const Credentials& own = keys->credentials;
  if (opens(own.card ? own.identity : identity_of(own.device_secret, question.generation))) return ids;
  for (const Keys& shared : generations_) {
    if (shared.credentials.number == question.generation && opens(group_identity(shared.credentials)))
      return ids;
  }
  return {};
}

Bytes Sealer::seal_parcel(DeviceId to, ByteView body, std::uint32_t second, ParcelKind kind) {
  Header header;
  header.second = second;
  Keys* keys = sealing_keys(to, header);
  const PairKeys* pair = keys == nullptr ? nullptr : pair_keys(*keys, to);
  if (pair == nullptr) return {};
  Bytes content(kParcelNonceBytes);
  randombytes_buf(content.data(), content.size());
  ByteWriter(content).put(veil_sender(self_, content, keys->veil));
  const std::size_t head_bytes = content.size();
  content.resize(head_bytes + body.size() + kTagBytes);
  crypto_aead_chacha20poly1305_ietf_encrypt(&content[head_bytes], nullptr, body.data(), body.size(),
                                            context_of(kind).data(), context_of(kind).size(), nullptr,
                                            content.data(), pair->send.data());
  return content;
}

std::optional<Parcel> Sealer::open_parcel(ByteView content, std::uint32_t second, DeviceId sent_to,
                                          ParcelKind kind) {
  ByteReader in(content);
  const ByteView nonce = in.get_bytes(kParcelNonceBytes);
  const auto veiled = in.get<DeviceId>();
  const ByteView box = in.get_bytes(std::max(in.remaining(), kTagBytes + 1));
  if (!in.ok()) return std::nullopt;
  for (Keys& keys : generations_) {
    if (second >= std::uint64_t{keys.credentials.until_second} + kGraceS + kInFlightS) continue;
    Parcel parcel{veil_sender(veiled, nonce, keys.veil), Bytes(box.size() - kTagBytes)};
    const PairKeys* pair = pair_keys(keys, sent_to != 0 ? sent_to : parcel.from);
    if (pair != nullptr &&
        crypto_aead_chacha20poly1305_ietf_decrypt(
            parcel.body.data(), nullptr, nullptr, box.data(), box.size(), context_of(kind).data(),
            context_of(kind).size(), nonce.data(), (sent_to != 0 ? pair->send : pair->receive).data()) == 0)
      return parcel;
  }
  return std::nullopt;
}

std::optional<Opened> Sealer::read(DeviceId peer, ByteView datagram) {
  const std::optional<Sealed> sealed = unveil(datagram);
  if (!sealed) return std::nullopt;
  Keys& keys = generations_[sealed->generation];
  const bool is_key_in_doubt = sealed->header.cast == Cast::kMulticast && keys.message_keys.size() > 1;
  return is_key_in_doubt ? open_with(keys, *sealed) : decrypt(keys, peer, *sealed);
}

std::optional<Received> open_datagram(const NetworkKey& key, DeviceId to, ByteView datagram) {
  Sealer sealer(to, shared_keyring(key, to));
  const std::optional<Sealed> sealed = sealer.unveil(datagram);
  std::optional<Opened> opened = sealed ? sealer.open(*sealed) : std::nullopt;
  if (!opened) return std::nullopt;
  return Received{opened->header.from, std::move(opened->message).value_or(Message{})};
}

}  // namespace canopy::link
