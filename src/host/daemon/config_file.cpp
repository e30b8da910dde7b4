#include "daemon/config_file.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "os/file.h"
#include "os/socket.h"
#include "toml_text/parse.h"

namespace canopy::daemon {
namespace {

constexpr std::size_t kMaxConfigBytes = 1 << 20;

std::string text_of(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* real = value.as_floating_point()) return fmt::format("{}", real->get());
  if (const auto* integer = value.as_integer()) return std::to_string(integer->get());
  std::ostringstream text;
  value.visit([&](const auto& other) { text << other; });
  return text.str();
}

bool is_path(const CLI::Option& option, const std::string& text) {
  if (option.get_type_name() == kEndpointType)
    return os::Endpoint::is_path(text) && !text.starts_with("udp://");
  return option.get_type_name() == kPathType && text != "-";
}

[[noreturn]] void refuse(const std::filesystem::path& file, const toml::node& value, const std::string& why) {
  throw InputError(fmt::format("{}:{}: {}", file.string(), value.source().begin.line, why));
}

class TomlConfig final : public CLI::ConfigBase {
 public:
  explicit TomlConfig(const CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& /*unbounded*/) const override {
    const std::filesystem::path file = app_.get_config_ptr()->as<std::string>();
    std::vector<CLI::ConfigItem> entries;
    const toml::table table = toml_text::parse(os::read_file(file, kMaxConfigBytes), file.string());
    for (const auto& [key, value] : table) {
      CLI::ConfigItem entry = item(file, std::string(key.str()), value);
      if (std::ranges::count(entries, entry.name, &CLI::ConfigItem::name) > 0)
        refuse(file, value, fmt::format("`{}` is given twice, with _ and with -", key.str()));
      entries.push_back(std::move(entry));
    }
    std::erase_if(entries, [](const CLI::ConfigItem& entry) { return entry.inputs.empty(); });
    return entries;
  }

 private:
  CLI::ConfigItem item(const std::filesystem::path& file, const std::string& key,
                       const toml::node& value) const {
    CLI::ConfigItem item{{}, key, {}};
    std::ranges::replace(item.name, '_', '-');
    const CLI::Option* option = app_.get_option_no_throw("--" + item.name);
    if (option == nullptr || !option->get_configurable() || value.is_table()) {
      refuse(file, value, fmt::format("unknown key `{}`", key));
    }
    if (value.is_boolean() && option->get_expected_min() > 0)
      refuse(file, value,
             fmt::format("`{}` takes a value, not true or false. Leave it out to have none", key));
    // The command line's parser would take these for true.
    if (option->get_expected_min() == 0 && (text_of(value).empty() || text_of(value) == "{}"))
      refuse(file, value, fmt::format("`{}` is empty. Write true or false", key));
    const auto add = [&](const toml::node& element) {
      const std::string text = text_of(element);
      item.inputs.push_back(is_path(*option, text) ? (file.parent_path() / text).string() : text);
    };
    if (const toml::array* list = value.as_array()) {
      if (option->get_items_expected_max() <= 1) refuse(file, value, fmt::format("`{}` takes no list", key));
      if (list->empty() && option->get_type_name() != kListType)
        refuse(file, value, fmt::format("`{}` is empty", key));
      for (const toml::node& element : *list) add(element);
    } else {
      add(value);
    }
    return item;
  }

  const CLI::App& app_;
};

}  // namespace

void add_config_option(CLI::App& app) {
  app.config_formatter(std::make_shared<TomlConfig>(app));
  app.set_config("--config", "", "A TOML file with any of these options as keys")->type_name("FILE");
}

}  // namespace canopy::daemon
