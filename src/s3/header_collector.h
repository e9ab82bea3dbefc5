#pragma once

#include <absl/strings/ascii.h>

#include <map>
#include <string>
#include <string_view>
#include <utility>

namespace vdarray {

// Assembles the headers of one HTTP message. The parser reports a name or a value in several parts if it spans several
// receives.
class HeaderCollector {
public:
    void append_name(std::string_view text) {
        if (!std::exchange(is_in_name_, true)) name_.clear();
        name_ += text;
    }
    void append_value(std::string_view text) {
        std::string& value = headers_[absl::AsciiStrToLower(name_)];
        if (std::exchange(is_in_name_, false)) value.clear();
        value += text;
    }
    // Returns the last value of each header by lower-case name, and starts the next message.
    std::map<std::string, std::string> take_headers() {
        is_in_name_ = false;
        return std::exchange(headers_, {});
    }

private:
    std::map<std::string, std::string> headers_;
    std::string name_;
    bool is_in_name_ = false;
};

}  // namespace vdarray
