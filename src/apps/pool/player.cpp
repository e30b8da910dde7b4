#include "pool/player.h"

#include <fmt/core.h>

#include "client/calendar.h"
#include "device/timetable.h"

namespace canopy::pool {
namespace {

// The last window's output is due within this of the recording's end.
constexpr LocalNs kOverrunNs = 300 * kNsPerMs;
// A deadline lies early by the device's doubt about the time, so a smaller offset may be no error at all.
constexpr double kLeastMoveS = 0.03;

// The datagrams never leave this process, so nothing is secret, and a trial gives the same outputs every
// time.
device::Settings settings_of(const Trial& trial, const Receiver& receiver, const Options& options) {
  return {.id = receiver.id,
          .entropy = receiver.id,
          .solo = options.solo || (receiver.live && receiver.live->solo),
          .audit = true,
          .coherent = !receiver.live || receiver.live->coherent,
          .search_effort = options.search_effort,
          .systems = trial.systems.used};
}

}  // namespace

void refuse_format(const Receiver& receiver, std::string_view why) {
  throw InputError(
      fmt::format("receiver {}: {}. Here an option is a key without its dashes", receiver.id, why));
}

Player::Player(const Trial& trial, const Receiver& receiver, const Options& options,
               std::unique_ptr<simulation::Keeper> keeper, const recording::Warn& warn)
    : navigation_(trial.navigation),
      receiver_(receiver),
      start_(receiver.start()),
      samples_(receiver.settings.samples, warn),
      hardware_(trial, receiver, warn),
      correlator_(samples_, trial.systems.codes),
      log_(disk_, receiver.id),
      keeper_(std::move(keeper)),
      results_(trial, receiver, keeper_->records()),
      device_(settings_of(trial, receiver, options), {hardware_, correlator_, *this, log_, *this}) {}

bool Player::finished() const {
  const std::optional<LocalNs> length_ns = samples_.length_ns();
  return length_ns && next_step_ > *length_ns + kOverrunNs;
}

void Player::advance(gnss::GpsTime until) {
  while (!finished() && until - time_of(next_step_) > 0) {
    const LocalNs now = next_step_;
    hardware_.set_now(now);
    samples_.advance(now);
    log_.advance(now);
    const LocalNs wanted = step();
    log_.advance(now);
    next_step_ = std::max(std::min(wanted, log_.next_event_ns().value_or(wanted)), now) + 1;
  }
  if (samples_.length_ns() == 0)
    throw InputError(receiver_.settings.samples.data.string() + " holds no samples");
  keeper_->tidy();
}

LocalNs Player::step() {
  try {
    return device_.step();
  } catch (const InputError& error) {
    refuse_format(receiver_, error.what());
  }
}

void Player::count_on_link(std::size_t datagram_bytes) {
  results_.count_link_bytes(hardware_.now() / kNsPerSecond, datagram_bytes + hal::kIpUdpHeaderBytes);
}

void Player::send(DeviceId to, ByteView datagram) {
  count_on_link(datagram.size());
  sent_.push_back({to, {datagram.begin(), datagram.end()}});
}

hal::LinkOffer Player::offer() {
  const std::optional<standalone::LiveFacts>& live = receiver_.live;
  if (!live) return {};
  return {
      .multicast = live->multicast, .needs_discovery = live->needs_discovery, .air_mbit_s = live->air_mbit_s};
}

void Player::send_to_group(hal::GroupId group, ByteView datagram) {
  count_on_link(datagram.size());
  sent_.push_back({group, {datagram.begin(), datagram.end()}, true});
}

bool Player::hears(const Datagram& datagram) const {
  return datagram.is_multicast ? std::ranges::count(groups_, datagram.to) > 0 : datagram.to == id();
}

void Player::deliver(Bytes datagram) {
  count_on_link(datagram.size());
  arrived_.push_back(std::move(datagram));
}

ByteView Player::receive() {
  if (arrived_.empty()) return {};
  received_ = std::move(arrived_.front());
  arrived_.pop_front();
  return received_;
}

void Player::emit(const hal::Output& output, LocalNs due) {
  const double late_s = time_of(due) - gnss::GpsTime{output.epoch, 0} - device::kDeadlineS;
  if (std::abs(late_s) > kLeastMoveS) start_ = start_ - late_s;
  first_epoch_ = first_epoch_.value_or(std::min(epochs().first, output.epoch));
  const double latency_s = device::kDeadlineS - 1 - static_cast<double>(due - hardware_.now()) / kNsPerSecond;
  if (output.status == hal::Status::kFix)
    heights_.push_back({output.fix.position.height_m, output.fix.sigma_enu_m.z()});
  hal::Output dated = output;
  client::set_leap_seconds(dated, navigation_);
  results_.add(dated, latency_s * 1000, *first_epoch_);
}

EpochSpan Player::epochs() const {
  const Epoch first = first_epoch_.value_or(start_.seconds + 1);
  const LocalNs played_ns = samples_.length_ns().value_or(next_step_);
  return {first, std::max(first, time_of(played_ns).seconds)};
}

void Player::close(int receivers) {
  results_.finish(epochs(), receivers);
  keeper_->close(disk_);
}

}  // namespace canopy::pool
