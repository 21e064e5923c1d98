from harness import run_spotps
from test_input_consistency import train_on_text


def test_stray_quotes_do_not_merge_padded_rows(tmp_path):
    model = train_on_text(tmp_path, "label,title,user\n" + "1,x,a\n0,y,b\n" * 100)
    for number in ["1000", "1,000"]:
        for last_line in ['TV 55", a', 'TV 55",a', 'TV, 55", a', 'TV 1,000", a']:
            text = f'title, user\n"Top {number} deals, a\n' + "y, b\n" * 50 + f"{last_line}\nx, a\n"
            result = run_spotps("predict", "--model", model, "--data", "-", input=text, check=False)
            assert "quotes join 52 lines" in result.stderr, (number, last_line)
