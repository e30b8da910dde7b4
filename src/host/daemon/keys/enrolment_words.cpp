#include "daemon/keys/enrolment_words.h"

#include <sodium.h>

namespace canopy::daemon {
namespace {

// They spell "crq1" and "can1" in base64, so that a word shows what it is, and never looks like an option.
constexpr std::array<std::uint8_t, 3> kRequestMagic = {0x72, 0xBA, 0xB5};
constexpr std::array<std::uint8_t, 3> kAnswerMagic = {0x71, 0xA9, 0xF5};

using ExchangeKey = std::array<std::uint8_t, crypto_box_PUBLICKEYBYTES>;

std::optional<ExchangeKey> exchange_key_of(const link::PublicKey& key) {
  ExchangeKey exchange;
  link::start_sodium();
  if (crypto_sign_ed25519_pk_to_curve25519(exchange.data(), key.data()) != 0) return std::nullopt;
  return exchange;
}

void put_sized(ByteWriter& out, ByteView bytes) {
  out.put(static_cast<std::uint32_t>(bytes.size()));
  out.put_bytes(bytes);
}

ByteView get_sized(ByteReader& in) { return in.get_bytes(in.get<std::uint32_t>()); }

Bytes secret_part(const Answer& answer) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(answer.id);
  out.put_bytes(answer.ledger_key);
  put_sized(out, enrolment_bytes(answer.enrolment));
  for (const Authority& authority : answer.authorities) {
    out.put_bytes(authority.key);
    out.put(authority.term);
    out.put(static_cast<std::uint32_t>(authority.after.size()));
    for (const link::PublicKey& key : authority.after) out.put_bytes(key);
  }
  return bytes;
}

bool read_secret_part(ByteView bytes, Answer& answer) {
  ByteReader in(bytes);
  answer.id = in.get<DeviceId>();
  answer.ledger_key = link::get_fixed<sizeof(link::Secret)>(in);
  const std::optional<link::Enrolment> enrolment = enrolment_in(get_sized(in));
  answer.enrolment = enrolment.value_or(link::Enrolment{});
  while (in.remaining() > 0) {
    Authority authority{link::get_fixed<sizeof(link::PublicKey)>(in), in.get<std::uint32_t>()};
    for (auto count = in.get<std::uint32_t>(); count > 0 && in.ok(); --count)
      authority.after.push_back(link::get_fixed<sizeof(link::PublicKey)>(in));
    if (authority.term == 0 || authority.after.size() > link::kMaxOperatorKeys) return false;
    answer.authorities.push_back(std::move(authority));
  }
  return in.ok() && enrolment && answer.id != 0 && !answer.authorities.empty() &&
         answer.authorities.size() <= link::kMaxGenerations;
}

}  // namespace

std::uint64_t tag_of(const link::MemberList& list) { return ByteReader(list.digest()).get<std::uint64_t>(); }

// A damaged request would use up one of its account's ids, so it has a check.
std::string request_word(const Request& request) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put_bytes(kRequestMagic);
  out.put_bytes(request.key);
  link::put_mark(out, request.ledger);
  out.put(request.list_tag);
  out.put(link::mark_of(bytes).tag);
  return to_base64(bytes);
}

Request parse_request(std::string_view word) {
  const Bytes bytes = from_base64(word).value_or(Bytes());
  ByteReader in(bytes);
  in.get_bytes(kRequestMagic.size());
  const Request request{link::get_fixed<sizeof(link::PublicKey)>(in), link::get_mark(in),
                        in.get<std::uint64_t>()};
  if (request_word(request) != word || !exchange_key_of(request.key))
    throw InputError("it is not a whole request from `canopy keys request`");
  return request;
}

std::string answer_word(const Answer& answer) {
  const Bytes plain = secret_part(answer);
  Bytes box(plain.size() + crypto_box_SEALBYTES);
  const std::optional<ExchangeKey> rider = exchange_key_of(answer.enrolment.card.key);
  if (!rider || crypto_box_seal(box.data(), plain.data(), plain.size(), rider->data()) != 0)
    throw InputError("the rider's key is no public key");
  Bytes bytes;
  ByteWriter out(bytes);
  out.put_bytes(kAnswerMagic);
  put_sized(out, box);
  put_sized(out, answer.list);
  out.put_bytes(answer.seal.bytes);
  out.put(answer.offset);
  put_sized(out, answer.entries);
  return to_base64(bytes);
}

Answer parse_answer(std::string_view word, const link::Signer& rider) {
  const Bytes bytes = from_base64(word).value_or(Bytes());
  ByteReader in(bytes);
  const bool has_magic = link::get_fixed<kAnswerMagic.size()>(in) == kAnswerMagic;
  const ByteView box = get_sized(in);
  Answer answer;
  ByteWriter(answer.list).put_bytes(get_sized(in));
  std::optional<link::Seal> seal = link::get_seal(in);
  answer.offset = in.get<std::uint32_t>();
  ByteWriter(answer.entries).put_bytes(get_sized(in));
  const char* const damaged = "it is not a whole answer from `canopy keys enrol`";
  if (!has_magic || !seal || !in.ok() || box.size() <= crypto_box_SEALBYTES) throw InputError(damaged);
  answer.seal = std::move(*seal);
  Bytes plain(box.size() - crypto_box_SEALBYTES);
  const std::optional<ExchangeKey> own = exchange_key_of(rider.public_key());
  if (!own || crypto_box_seal_open(plain.data(), box.data(), box.size(), own->data(),
                                   rider.exchange_secret().data()) != 0)
    throw InputError("the answer is damaged, or is for another device's request");
  if (!read_secret_part(plain, answer) || answer.enrolment.card.key != rider.public_key())
    throw InputError(damaged);
  return answer;
}

}  // namespace canopy::daemon
