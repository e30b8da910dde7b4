// No reader or sender, however it behaves, makes the device's thread wait.
#include "client/json.h"
#include "daemon/publisher.h"
#include "daemon/status_port.h"
#include "daemon/support.h"
#include "daemon/udp_network.h"
#include "store/alignments.h"
#include "support/outputs.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

std::string drain(const os::Descriptor& socket) {
  std::string text;
  std::array<char, 65536> chunk;
  for (ssize_t size = 0; (size = ::recv(socket.get(), chunk.data(), chunk.size(), 0)) > 0;) {
    text.append(chunk.data(), size);
  }
  return text;
}

class Ports : public ::testing::Test {
 protected:
  void serve() {
    for (int turn = 0; turn < 4; ++turn) poller_.wait_until(0);
  }
  os::Descriptor connect() {
    os::Descriptor socket = os::connect_stream(endpoint_);
    serve();
    return socket;
  }

  testing::Scratch dir_;
  os::Endpoint endpoint_{dir_ / "socket"};
  Poller poller_;
};

TEST_F(Ports, ClientThatNeverReadsIsDroppedAndCostsOthersNothing) {
  Broadcaster port(endpoint_);
  poller_.watch(port.fd(), [&] { port.accept(); });
  const os::Descriptor stuck = connect();
  const os::Descriptor reader = connect();
  const std::string line(4000, 'x');
  for (int epoch = 0; epoch < 5000; ++epoch) {
    port.send(line);
    ASSERT_EQ(drain(reader), line);
  }
  EXPECT_EQ(port.clients(), 1);
}

TEST_F(Ports, ClientsAreLimitedButThoseThatLeftMakeRoom) {
  Broadcaster port(endpoint_);
  poller_.watch(port.fd(), [&] { port.accept(); });
  std::vector<os::Descriptor> clients(Broadcaster::kMaxClients + 5);
  for (os::Descriptor& client : clients) client = connect();
  EXPECT_EQ(port.clients(), Broadcaster::kMaxClients);
  clients.clear();
  const os::Descriptor newcomer = connect();
  port.send("hello");
  EXPECT_EQ(drain(newcomer), "hello");
}

TEST_F(Ports, LateFixLeavesTheDaemonAsMissedInBothFormats) {
  frontend::Feeder feeder(1);
  feeder.set_clock(5000, 0);
  frontend::Receiver clock(feeder.path(), [] { return 6000; });
  Options options;
  options.listen = endpoint_.text();
  options.nmea = dir_ / "nmea";
  Publisher publisher(options, clock, poller_);
  const os::Descriptor nmea = os::connect_stream(os::Endpoint(options.nmea));
  const os::Descriptor json = connect();

  publisher.emit(testing::some_fix(1), 1000);
  const client::Line line = client::parse_json(drain(json));
  EXPECT_EQ(line.output.status, hal::Status::kFix);
  EXPECT_EQ(line.due_monotonic_ns, 6000);
  EXPECT_THAT(drain(nmea), HasSubstr("4736.00000"));

  publisher.emit(testing::some_fix(2), 999);
  publisher.flush();
  EXPECT_EQ(client::parse_json(drain(json)).output.status, hal::Status::kMissed);
  EXPECT_THAT(drain(nmea), AllOf(HasSubstr(",V,"), Not(HasSubstr("4736"))));
}

TEST_F(Ports, AuditedFixWaitsForItsAlignment) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver clock(feeder.path(), [] { return 0; });
  Options options;
  options.listen = endpoint_.text();
  options.audit = dir_ / "audit/7.alignments";
  Publisher publisher(options, clock, poller_);
  const os::Descriptor json = connect();

  publisher.emit(testing::some_fix(1), 1000);
  EXPECT_EQ(drain(json), "");
  publisher.keep_alignment(1, Bytes(9, 1));
  EXPECT_EQ(client::parse_json(drain(json)).output.status, hal::Status::kFix);
  EXPECT_EQ(store::find_alignment(options.audit, 1), Bytes(9, 1));
}

TEST_F(Ports, StatusAnswersPastVisitorsThatSayNothing) {
  Status status;
  status.last = {5, hal::Status::kNoFix, "a \"weak\"\nsky", 0, 0};
  const StatusPort port(endpoint_, poller_, [&] { return status; });
  std::vector<os::Descriptor> idle(40);
  for (os::Descriptor& visitor : idle) visitor = connect();
  const auto ask = [&](const Words& pieces) {
    const os::Descriptor socket = connect();
    for (const std::string& piece : pieces) {
      ::send(socket.get(), piece.data(), piece.size(), MSG_NOSIGNAL);
      serve();
    }
    return drain(socket);
  };
  EXPECT_THAT(ask({"GET /met", "rics HTTP/1.1\r\nHost: x\r\n", "\r\n"}),
              HasSubstr(R"(reason="a \"weak\"\nsky")"));
  EXPECT_THAT(ask({"GET /other HTTP/1.1\r\n\r\n"}), StartsWith("HTTP/1.1 404"));
  EXPECT_EQ(ask({std::string(20'000, 'x'), "\r\n\r\n"}), "");
}

TEST(Status, OldFixIsNoFix) {
  Status status;
  status.last = {5, hal::Status::kFix, "", 30, 0.9};
  EXPECT_EQ(why_no_fix(status), "");
  status.output_age_s = 5;
  EXPECT_THAT(status_metrics(status), AllOf(HasSubstr("\ncanopy_has_fix 0\n"), Not(HasSubstr("bound_h"))));
}

TEST(Udp, CarriesBatchesAndPassesOverWhatItCannotSendOrTake) {
  UdpNetwork receiver(os::parse_udp_address("0"), {});
  UdpNetwork sender(os::parse_udp_address("0"), [&](DeviceId id) -> std::optional<os::UdpAddress> {
    if (id == 3) return {};
    return id == 1 ? receiver.address() : os::parse_udp_address("0");
  });
  const os::Descriptor stranger = os::bind_udp(os::parse_udp_address("0"));
  const sockaddr_in to = os::to_sockaddr(receiver.address());
  for (const std::size_t size : {std::size_t{0}, hal::kMaxDatagramBytes + 1}) {
    ::sendto(stranger.get(), Bytes(size + 1).data(), size, 0, reinterpret_cast<const sockaddr*>(&to),
             sizeof to);
  }
  std::vector<Bytes> sent;
  for (std::uint8_t k = 0; k < 100; ++k) {
    for (const DeviceId unreachable : {2, 3}) sender.send(unreachable, Bytes(10));
    sender.send(1, sent.emplace_back(k + 1, k));
  }
  sender.flush();
  EXPECT_EQ(sender.send_errors(), 100);

  std::vector<Bytes> received;
  eventually([&] {
    for (ByteView view; !(view = receiver.receive()).empty();)
      received.emplace_back(view.begin(), view.end());
    return received.size() >= sent.size();
  });
  EXPECT_THAT(received, ::testing::UnorderedElementsAreArray(sent));
}

}  // namespace
}  // namespace canopy::daemon
