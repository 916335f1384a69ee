import pytest

from geltrun.cli.main import build_parser


def parse_command(command):
    words = command.split()
    return build_parser(words[0]).parse_args(words)


@pytest.mark.parametrize(
    ("command", "name", "expected"),
    [
        ("drain cluster --link 0 --link 4 5", "link", ["0", "4", "5"]),
        ("undrain cluster --site a --site b", "site", ["a", "b"]),
        ("migrate commit cluster --slice 0 --slice 1", "slice", ["0", "1"]),
    ],
)
def test_repeated_list_option_keeps_every_value(command, name, expected):
    assert list(map(str, getattr(parse_command(command), name))) == expected


@pytest.mark.parametrize(
    "command",
    [
        "migrate commit cluster --to a --to b",
        "generate demo scenario --seed 0 --seed 1",
        "simulate --output a --output b",
        "drain cluster --link 0 --timeout 15 --timeout 1",
    ],
)
def test_option_with_two_values_is_refused(command, capsys):
    with pytest.raises(SystemExit, match=r"^2$"):
        parse_command(command)
    assert "expected one value" in capsys.readouterr().err
